# After one congested hour a town's survivors lost every second verdict

Status: fixed

- **Found by** a model that attacked rule version 2. It took a town with more dead witnesses than live ones.
- **Cause.** A forgiven epoch took all credit, and the dead counted against a side without credit for ever.
- **Fix.** That epoch leaves one of credit, and [the absent are forgotten](sleepers-pass-in-an-outages-second-hour.md).
- **Tests.** `Record.AForgivenEpochLeavesCredit`, `Outage.OfLongStandingDoesNotKeepTheLivingRefused`.
