# A notice of new rules could not be taken back, and counted no seats

Status: fixed

- **Found by** a model that reviewed the design. One epoch of signals fixed the switch, so withdrawing a bad release halted the log. The 80% were reports, so the committee could lack a quorum.
- **Fix.** Under version 2 the notice is dropped when under half of the reports back it, and the switch waits until 80% and a quorum of the next epoch's seats do (`src/roster/upgrade.cc`).
- **Not covered.** The step from version 1 to 2 runs by version 1, since released nodes compute it too. CHANGELOG.md says so.
- **Tests.** `Upgrade.IsDroppedWhenItsReleaseIsWithdrawn`, `Upgrade.WaitsForAQuorumOfTheSeats`. `Upgrade.FromVersion1CannotBeTakenBack` pins the old way.
