# A `checkpoint` that was left in the settings was trusted at any age

Status: fixed

- **Found by** a model that tested the operator's tools, by reading, and then shown by the test. After a lost disk, a node went by the committee that it had joined with.
- **Cause.** The setting had no date, and nothing that its committee signs can prove one.
- **Fix.** Its epoch's number dates it. Stalls put that count behind the calendar, so a date may follow the hash. Running nodes log one where it is needed.
- **Cost.** An operator who recovers a disk needs a new checkpoint. 0.2.0 cannot read one with a date.
- **Tests.** `faults.old_genesis.a_checkpoint_that_was_left_in_the_settings_expires` fails without the fix. `Checkpoints.ANodeWhoseCommitteeIsOverThirtyDaysOldNeedsOne` now refuses an old checkpoint that it used to take.
