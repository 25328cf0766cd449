# A peer's empty pages kept a node asking it for a block

Status: fixed

- **Found by** a model. Two lying seats drew 360,000 requests in 200 s.
- **Cause.** Every page was answered with a new request, and each request put off the turn to another peer.
- **Fix.** A page with no new part is ignored.
- **Test.** `BlockFetchTest.DoesNotAskAgainAtOnceAfterAPageWithNoNewPart`
