# A joiner that was freed after a skip still counted as in quarantine

Status: fixed

- **Found by** a model that tested the core, on real nodes. A joiner [skipped the block of its enrolment](skip-misses-own-enrolment.md), and two other seats of four lost their disks in the epoch in which it came back. The log paused until a relaunch.
- **Cause.** The joiner signed a nonce as soon as it had caught up, just before the fetched block freed it. A nonce counts for the whole epoch, so three seats seemed to have forgotten.
- **Fix.** While that block is on its way, a node does not declare, answer the census or copy votes.
- **Cost.** If the block is slow to come, the nonce waits for up to a minute, after which the seat is counted as before.
- **Test.** `AddARelay.ItIsNotCountedAsInQuarantineThoughItSkippedTheBlockOfItsEnrolment`, and the script that found it.
