# A disk that came back in quarantine was freed by its old nonce

Status: fixed

- **Found by** a model that tested the mend for [a returned disk](returned-disk-skips-past-the-sign.md), on real nodes. A recovered disk was lost with its nonce on the way, a second one took over, and the first came back and skipped. With 3 of 9 seats it forked an epoch.
- **Cause.** After a skip a node fetches the block that may hold its nonce. The other disk's later nonce meant nothing to a key that was in quarantine already. And arrears hid that disk's reports if they ended just as the first was back.
- **Fix.** Another node's nonce or enrolment ends the wait for that block. Nor does the block free a key that was in arrears then.
- **Cost.** Such a key waits for a new nonce.
- **Left.** [An old store that reads no sign](cloned-node-votes-until-noticed.md). By reading, one block that holds both this disk's nonce and another's enrolment frees a key without a slot on both.
- **Tests.** `Quarantine.ASkippedBlockDoesNotFreeAKeyThatAnotherDiskHasAskedForSince` and `Quarantine.ASkippedBlockDoesNotFreeAKeyThatWasInArrears`.
