# A refused founder is verified in an hour in which its own line is slow

Status: fixed

- **Found by** a model, with seed 2 of the outside check on 49e10984. In `thin-lines`, a relay in Frankfurt that claims Sydney was verified in epoch 38, during a partition.
- **Cause.** Only its answers that beat light refuse such a founder, and a queue hides those. The refusal before then weighs too little. The test shows that. The run's own times were not replayed, so its cause is inferred.
- **Why it is no limit.** A lone founder that pads from the start [cannot be told](empty-towns-are-anybodys.md) from an honest one. This one has a record of beating light.
- **Tests.** `SlowHour.OfItsOwnLineAdmitsNoRefusedLiar`.

## The mend

The charge for fast answers is remembered, and fades over a day. [Its cost](../rule-3-last-mends.md) is recorded with the others.
