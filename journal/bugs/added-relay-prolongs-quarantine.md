# Adding a relay begins the quarantine of the node's other keys anew

Status: fixed

- **Found by** a model that attacked the quarantine, on real nodes. An operator added three relays with a restart each, and the first got a seat while it still abstained.
- **Cause.** A node had one nonce, and drew another for each new key. The enrolment or nonce that was already on its way then freed nothing, and had taken the key's slot for that epoch.
- **Fix.** The node keeps its last eight nonces. Each still frees the keys that have been in quarantine ever since it was drawn.
- **Test.** `AddARelay.ItIsFreedThoughAnotherIsAddedInThatEpoch`, and the script that found it.
