# `explain` said "Not enrolled" for a verified relay's address

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** It took every name for an id.
- **Fix.** A name that is no id is tried as an address. Several relays at one are listed.
- **Test.** `ExplainTest.ARelayIsFoundByItsAddress` and the test after it.
