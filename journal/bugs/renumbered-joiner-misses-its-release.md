# A joiner that skipped its enrolment and came back at a new address was never freed

Status: fixed

- **Found by** a model that tested the core, on real nodes. Beside one dead seat of four the log stood.
- **Cause.** [The skipped block](skip-misses-own-enrolment.md) freed no key whose address in the roster differed from today's settings.
- **Fix.** An address that has not changed since that block is no sign of another node.
- **Test.** `AddARelay.ItVotesThoughItSkippedTheBlockOfItsEnrolmentAndHasANewAddress`, and the script that found it.
