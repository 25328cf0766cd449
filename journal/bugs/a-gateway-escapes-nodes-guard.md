# An app's gateway escaped Node's guard against stacked codings

Status: fixed

- **Found by** a model, by reading, and then shown with a `fetch` that puts the URL into a gateway's query.
- **Cause.** [The guard](stacked-codings-harm-node-and-rust.md) knew its own answers by the request's path.
- **Fix.** While a download awaits its headers, no answer in the process has several codings undone. A marker would be lost with the headers that an app drops, and an async context in a pool's queue.
- **Cost.** An app's own answer with stacked codings then comes undecoded. One coding of any kind is now taken, and its output is bounded like any body.
- **Tests.** `and through one that asks a gateway` and `one coding, of any kind`, in javascript/test.
