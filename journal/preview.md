# Previews, and studies with trusted hosts

A model designed both. [The manual](../docs/preview.md) says how to use it.

## The problem

A volunteer could not learn whether a place would be verified, and a researcher's probes were no witnesses because nobody timed them.
Both answers must come from the rule itself, which keeps changing.

## Guessing a newcomer's times

These are % of usual joins with the previewed status / basis, on 320 joins in eight worlds of 1,000 relays, from seed 1, under a draft of version 3. Differences under two points are noise.

| Routes come from | Kind | Wild |
|---|---|---|
| Nothing: always say `verified` | 89.4 | 87.2 |
| The model's typical curve | 92.8 / 76.2 | 91.6 / 71.2 |
| The pairs of one relay nearby | 91.9 / 82.5 | 91.2 / 81.2 |
| The partner's pairs with relays nearby | 94.4 / 84.7 | 91.9 / 84.1 |
| **The more similar of those two** | 95.3 / 86.2 | 92.2 / 84.7 |
| That, with lines gauged halfway to the typical curve | 95.6 / 85.6 | 91.9 / 84.1 |
| The same, with three trials for nine | 95.6 / 85.3 | 91.6 / 84.4 |

The first three losers are `LikelyTimes::to` without one or both calls of `consider_pairs_of`.
It is too hopeful 50 to 400 km from the nearest witness. The guess that lone relays' lines were overestimated did not mend that.

Under a later rule, nine trials agreed with only 88% and 83% of usual joins, from seed 9000. They probably counted as a crowd, so there are three. Those were measured on other seeds.

## The misses in wild worlds

Of 640 usual joins on drawn routes, from seed 1, 556 were verified and 584 had the previewed status.

| Change | Gain | |
|---|---|---|
| A town with no verified relay gets no route quicker than the typical curve | 2 joins | Dropped. It gained nothing on 320 usual joins from seed 9100, and the failing test stayed at 213 of 240. It is `usual.typical` for `usual.fastest` in `LikelyTimes::to`, where there is no lender. |
| A `contested` trial is judged again alone ([patch](preview/judge-alone.patch)) | None | Dropped, since it lets one question cost four verdicts. |

Both ran together, and each changed answer was traced to one of them. A third of the misses are joiners whose provider has a distant carrier.

## Pings, and more trials

These are % of 320 usual joins with the previewed status, in wild worlds of 1,000 relays from seed 1. Each row after the second adds one change to that one. Differences under a point are noise.

| | Drawn routes | Measured routes | |
|---|---|---|---|
| Always say `verified` | 87.8 | 87.2 | |
| Three trials, or nine in a close case, three at a time | 89.7 | 91.9 | What the extra trials gain alone was not measured. |
| Routes with no like pair are 0.95, 1.25 or 1.55 times as far over light | 89.7 | 92.8 | Kept, since it makes trials differ where little is known. It is also in the two rows on pings. |
| `inconclusive` relays lend routes too | 89.7 | 92.8 | Dropped: it lost two joins that could be anywhere. |
| 0.7 ms more on every guess | 89.4 | 92.8 | Dropped |
| The median of ten pings corrects the line ([patch](preview/median-ping.patch)) | 89.7 | | Dropped. It foresaw 24 of 39 refusals for 16, but made up as many. |
| **Each of ten pings stands for its witness, and corrects its neighbours** | 93.4 | 94.4 | |
| The same machine really joins an epoch earlier | 94.0 | 96.2 | |

So no better guess helped, and what is missing is the joiner's own routes.

## Cost

Judging the whole epoch for each question took 2.8 to 4.4 s at 30,000 relays. A survey takes 0.4 to 1.2 s, with two to four judgings.

A smaller design failed ([patch](preview/guessed-miniature.patch)). It judged only the trials' partners, and guessed the times between them too. That lost the towns' real disputes:
it had 89.1% and 90.9% right where the whole epoch had 91.6% and 92.5%, on an earlier form of the lab. Judging many questions at once was not built, since one asker could change another's answer.

## Trust

A flag for trust would put a study's needs into the sealed rule. So each trusted host gets a made-up neighbour instead, and loses its pairs with the others.
`tests/study/atlas_test.py` fails if a later rule stops believing such hosts. That happened once, when neighbours who had not timed each other came to count as dissent. Made-up quick pairs now join them.

## Under an early fit of version 5

These are % of joins that went as previewed an epoch before. Each row has 320 joins, in eight calm [worlds](../docs/lab.md#worlds) of 1,000 relays on measured routes.
*Usual* joiners are like the world's relays. The others are anywhere, on lines of up to 20 ms. *A real try* is the same machine joining an epoch earlier, which shows how much is the hour's luck.

| World | Joiners | Verified | Same status | Under version 4 | Refusals foreseen | Same basis | Same offer | A real try |
|---|---|---|---|---|---|---|---|---|
| Kind | Usual | 89 | 96 | 94 | 72 | 90 | 90 | 98 |
| Wild | Usual | 86 | 94 | 91 | 67 | 84 | 82 | 97 |
| Wild | Usual, with ten pings | 86 | 95 | 94 | 83 | 85 | 88 | 97 |
| Kind | Anywhere | 34 | 89 | 92 | 93 | 87 | 96 | 97 |
| Wild | Anywhere | 31 | 91 | 88 | 94 | 88 | 97 | 94 |

The command is `driftway-lab joins --relays 1000 --first-seed 60000 --seeds 8 --set world=wild routes=measured`, with the anchors as `--hosts` and `--rtts`. Nothing was tuned on those seeds.
