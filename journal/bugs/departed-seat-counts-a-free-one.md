# Taking in a seat whose relay has left counts a free seat as in quarantine

Status: fixed

- **Found by** a model that attacked the quarantine, on real nodes. A node with one of four seats took in two whose relays had left. Every node counted three in quarantine, and the log paused for good. A model that tested the operator's tools found the same beside a lost disk.
- **Cause.** Such a key has no slot for its nonce, so the node's first relay signed it. A nonce in a seat's slot declares that seat's quarantine.
- **Fix.** Only a relay that has no seat, or is in quarantine itself, lends its slot.
- **Cost.** On a node with no such relay the seat stays in quarantine until its term ends, as `status` says.
- **Test.** `Quarantine.ASeatWhoseRelayHasLeftDoesNotTakeAFreeOneWithIt`, and the script that found it.
