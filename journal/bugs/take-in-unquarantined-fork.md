# A key that came from another node voted again, and an epoch forked

Status: fixed

- **Found by** a model that tested the core, and as `take-in-no-quarantine` by one that checked histories. A node that had been down while four relays enrolled took them in, voted at once, and two nodes served different blocks for one epoch.
- **Cause.** Whether the log knew a new key was asked once, of the roster that the store ended in. A store from `--prepare-only` skipped the question, and a store to which a relay came back never had it.
- **Fix.** `Head::hosted` now has only the keys whose votes are all in the store. Every other key is in quarantine by itself, until a block holds the node's nonce in that key's slot, or its enrolment, whose proof is salted with the nonce. `--new` vouches only for the founders' keys that the settings had then. A key goes back into quarantine if the log shows a nonce, report or address that it got elsewhere. The head's format is unchanged, and the nonce has a record of its own.
- **Cost.** Every key in quarantine signs a nonce, about 100 bytes each, where only the seats did. A joiner that skips past its enrolment's block abstains for an epoch, and so does a relay whose report was signed elsewhere while its node was down. A founder's key that is added after `--new --prepare-only` abstains in its first epoch.
- **What remains** is in [cloned-node-votes-until-noticed](cloned-node-votes-until-noticed.md).
- **Tests.** `test_a_node_that_was_down_takes_in_seats_and_forks_nothing` in `tests/faults/recipes_test.py` forks on b1e7676. The `TakeIn` scenarios for a prepared store, a move back, a new store and two nodes each failed with their part of the fix taken out. Both scripts that found it pass. The simulator's storms now move relays, and `plant_bugs.py` has the old check as `unknown-key-is-trusted`.
