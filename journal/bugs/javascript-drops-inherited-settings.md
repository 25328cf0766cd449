# The JavaScript package dropped the settings of a class

Status: fixed

- **Found by** a model. With `country` as a getter, a filter for Iceland returned German relays. With `fetch` as a method, requests went straight to the mirror.
- **Cause.** It read only an object's own enumerable properties.
- **Fix.** It reads each name that it knows, and every other that the object or its prototypes have, so a misspelt one is still refused. In Node, `proxied` without `fetch` is refused too.
- **Test.** "settings count however an object has them", in `javascript/test/transport.test.ts`.
