# A new node follows the committees from a genesis of any age

Status: fixed

- **Known** from the project's own records. Whoever had a past quorum's keys could feed a new node another log, unless its operator had set `checkpoint`.
- **Fix.** A node does not start if its open epoch is over 30 days old, as clients do not, unless it has a `checkpoint` for that term, the one before or a later one. The epoch's logged close and its number must both say so.
- **Cost.** Joining a network of over 30 days takes one more setting. A node whose clock is a month fast does not start, and a network that has stood still for a month needs the setting on every node.
- **Mended later.** A node that runs on, cut off, for 30 days exits too, and [`recompute` takes a checkpoint](recompute-trusts-every-committee.md).
- **Tests.** `tests/faults/old_genesis_test.py`, which fails on b1e7676, and `Checkpoints.ANodeWhoseCommitteeIsOverThirtyDaysOldNeedsOne`.
