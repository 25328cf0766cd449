# A disk was freed by its old nonce though it had read the other disk's list

Status: fixed

- **Found by** a model that tested the mend for [a missed release](missed-release-frees-a-key-that-ran-elsewhere.md), on real nodes. With 3 of 9 seats it forked an epoch, when arrears began and ended within the skip.
- **Cause.** A list that the node had no record of counted as a sign only for a free seat.
- **Fix.** For a seat in quarantine it ends the wait for the skipped block.
- **Left.** [An old store that reads no sign](cloned-node-votes-until-noticed.md), as when the block has none of the other disk's lists.
- **Test.** `Quarantine.ASkippedBlockDoesNotFreeAKeyThatHasSignedAListSince`.
