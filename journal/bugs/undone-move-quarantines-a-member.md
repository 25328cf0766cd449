# A member that undid a change of address after a skip was put into quarantine

Status: fixed

- **Found by** a model that tested the core, on real nodes. A member asked for a new address, was away until it had to skip, and came back at the old one. Beside one dead seat of four the log stood. The last release had no such quarantine.
- **Cause.** An address in the roster that was neither the last one seen nor the one in the settings was taken for another node's request.
- **Fix.** Before a skip the node reads its own requests from the journal, and takes none of them for another's.
- **Test.** `ChangeAnAddress.AMemberThatSkipsTheBlockOfItsMoveAndGoesBackVotes`, and the script that found it.
