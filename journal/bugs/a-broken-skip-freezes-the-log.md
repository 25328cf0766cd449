# A skip whose source dies freezes its node

Status: fixed

- **Found by** a model, on real nodes. The one peer that offered a later state died after its handovers. The node neither skipped nor replayed, and the log needed its seats.
- **Cause.** The open epoch was held back from the moment that a skip was proven, whether or not a state was coming. That was [the second deadlock](a-node-stays-behind-after-a-partition.md) from this hold.
- **Fix.** The hold lasts only while pages come, and ends 10 s after the last. That replaces the special case for a sealed epoch. The opposite wait had no end either: a node replayed an epoch whose block its peers had dropped. It now also tries to skip after 30 s in one epoch, and an archive node then looks for the keepers.
- **Cost.** On a line so slow that one epoch takes 30 s, a node that is two behind skips where it would have replayed.
- **Tests.** `Skipping.EndsWheneverItsSourceDies` stops the source after each of its answers, with short and hourly epochs. `Skipping.TakesOverFromAReplayWhoseBlockNoPeerHas`.
