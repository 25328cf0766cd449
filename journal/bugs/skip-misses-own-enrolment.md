# A new relay that skips the block of its enrolment stays in quarantine

Status: fixed

- **Found by** a model that attacked the quarantine, on real nodes. A joiner was down from its request until it had a seat. It skipped ahead and abstained, and beside one dead seat of four the log never went on. The last release had no such quarantine.
- **Cause.** Keys were freed only as a node sealed a block, and a node that skips never seals the one that holds its enrolment or nonce.
- **Fix.** A node that skips from an epoch in which it had asked fetches that epoch's block, also during a stall, and frees its keys by it. A key that has reported, taken another address or left the roster since stays in quarantine.
- **A second find.** That first left out seats that copy votes, and a model that tested the fix stalled three of seven so. They are freed too, and join the node's vote to end the present view (`AddARelay.SeveralVoteThoughTheySkippedTheBlockOfTheirEnrolment`).
- **Cost.** One more block to fetch. If no peer has it, the key waits for a new nonce as before.
- **Test.** `AddARelay.ItVotesThoughItSkippedTheBlockOfItsEnrolment`, and the script that found it.
