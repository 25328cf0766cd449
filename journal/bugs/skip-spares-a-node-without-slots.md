# A node whose relays had all left voted again after a skip

Status: fixed

- **Found by** a model that tested the mend for [a returned disk](returned-disk-skips-past-the-sign.md), on real nodes. With 2 of 6 seats it forked an epoch.
- **Cause.** That mend spared a node with no slot at either end of the skip. But another disk can enrol its relays, which frees them, and leave again in between.
- **Fix.** The exception is gone.
- **Cost.** A sound leaver that skips abstains for the rest of its term, which widens [a stall](skip-pauses-the-log.md).
- **Tests.** `Quarantine.ANodeWhoseRelaysHadAllLeftAbstainsAfterASkip`. The test that pinned the exception is now half of that stall's expected failure.
