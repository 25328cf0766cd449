# One search for peers replaced another

Status: fixed

- **Found by** a model, by reading. No run has shown a node held up by it, since a link that is no longer wanted stays for a minute.
- **Cause.** A node kept one list of further peers to dial for each log. Catching up, an archive's look ahead, each backfill and a leaver all wrote it, and three of them cleared it. So a peer that had yet to answer was forgotten, and the last list of an archive, or of a backfill that a skip had ended, was dialled for good.
- **Fix.** Each search is an object that its owner keeps, and ends with it.
- **Test.** `PeersTest.EachSearchLastsAsLongAsItsOwnerKeepsIt`.
