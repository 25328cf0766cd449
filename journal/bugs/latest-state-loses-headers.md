# `latest/state` had no epoch or close headers just after a seal

Status: fixed

- **Found by** two models, which put nodes under load and checked clients' records: about 1% of answers with 12 s epochs.
- **Cause.** The route took the node's current epoch for open, though it was sealed.
- **Fix.** It looks at the stage too.
- **Test.** `RoutesTest.TheLatestStateIsDatedBeforeTheNextEpochOpens`.
