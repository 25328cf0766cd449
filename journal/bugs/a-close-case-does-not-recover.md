# A disputed town that loses its credit does not get it back

Status: limit

- **Found by** the history check on 5784e13, in `third-partitions`, which has 26% colluders. A model replayed the record.
- **How it showed.** Five honest relays of one town were `contested` from epoch 6 to the run's end in 17. The twin verifies them in every epoch.
  In the arena's `late` 69003, over 15 epochs, California's 900 relays come and go in the same way, beside a few dissenters.
- **Cause.** Three liars dissent throughout, for a charge of 1.23 that credit brought under 1. A partition lowered the allowance for four epochs, and the credit was used up. A side in debt also has a smaller allowance.
- **Tried.** Counting verified dissenters of long standing toward that allowance. Replayed, the town was still refused in every epoch, since its charge is over 1 without credit. Giving credit back would verify every flood with such a charge.
- **Test.** `Limits.ATownThatStoodOnlyOnItsCredit`.

## Under version 3

The above is about version 2, whose tests are gone.
It is worse: two who stall a town of 100 get it refused with no fault at all, since their slow pairs are news.

## Why it is a limit

In another world the two are honest, and the rest have moved away. A rule that lets the town recover while the two still dissent lets those movers back in.
`TwoWorlds.TwoWhoKeepStallingATownOrTwoWhoAreLeftBehind` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
