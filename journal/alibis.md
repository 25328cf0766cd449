# Alibis, and who may vouch

A provider that peers badly with the rest of its town is outvoted, or gets the town contested. So are the honest of a flooded town. Other cities often time them
quickly enough to prove them near, but the vote does not ask a witness that a typical host could not satisfy. An alibi pools those times by route.
The rule is in [docs/verdict.md](../docs/verdict.md).

Figures are from the accuracy check's worlds in process, with founders and one epoch. *Floods* are 400 and 1,350 liars in six countries of middle size, 360 runs on seeds 11-20.
None of the options changed what those floods get accepted, so the count is of runs that keep 95% of the honest.

## The first version let liars in

It took any believed witness as a juror, ignored the town's own slow times, and passed an alibi along quick routes within the town ([patch](alibis/any-juror.patch)).
We had priced it in real machines nearby. The attack search needed none.

| Plot | Accepted | Why |
|---|---|---|
| 20 liars who file no report, and 12 real machines at a point of their own in Reykjavik | All | The town's honest majority was not counted against them |
| 12 liars in Helsinki, and 25 more who claim an empty town 200 km away | All | The 25 win their own vote, and sit on the jury. Prices from abroad fell from 256-768 to 37-62 |
| A contested flood of 400, and 50 real machines in the next country | All | One voucher was asked for every ten of the town, and at most 45 |

## What was tried

| Option | Floods that hold | Holes |
|---|---|---|
| The first version | 301 | All three |
| No alibi for the outvoted, and a voucher for every four who plead | 254 | A flood with a false town a third its size |
| The outvoted again, the town's own times counted, and vouchers from towns that a market accounts for | | Not built further: a false town within 250 km of a market shares its credit |
| Vouchers counted for each plea apart, from anywhere | 292 | The false town |
| The same, only from the markets' cities | 283 | Real machines in the town itself, at about half the price of outvoting it |
| **The same, never from the town itself, and no passing along** | 282 | Real machines in the next market's city, at about the price of outvoting the town |

Dropping the alibi of the outvoted looked free, at 0.14 points with no attack, and was committed. A regression test then showed what it was for: the honest of a flooded Warsaw.
The chosen rule does not bring that case back either. A flood of Poland leaves 93% verified, where the first version left 98%, and we lowered that test's bound.

The same false town also cleared a flood, by the older way out of a dispute.

| Who may clear a town | Plots with a false or real jury that win, seeds 1 and 2 | Verified with 300 hecklers around Amsterdam |
|---|---|---|
| Every witness outside the dispute | 26, 50 | 99, 99 |
| The markets' cities | 22, 37 | 90, 89 |
| **The markets' cities, if the town objects and holds twice what is expected; otherwise all** | 23, 42 | 99, 99 |

Many of those plots win with no jury at all. The second row was committed first: a story can reach every market of the core, and then nobody was left to clear it.
Twice proved too little, since honest German towns hold that much: a flood of Germany left 92-94% verified, and leaves 98% with five times. That reopens 4 of 384 plots, all with real machines nearby.

## What still misses

One anchor in Dallas is 30 ms from everybody. Where it hosts the majority, the town is contested, and in about one `shifted` world in fifty that alone takes the network under 95%.
The other side has 99% of the weight on every rival, but on two of them its only witnesses are in towns that are no markets. To accept those is to accept the false town.
