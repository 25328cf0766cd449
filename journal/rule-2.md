# Rule version 2: what was tried

Models made it, from the bugs in [bugs/](bugs/). Figures are % verified / accepted, with measured routes in half of the worlds. Compare within a table.
Seeds 100 to 119, 300 to 315 and 400 to 409 were used for tuning.

## Result

| | Version 1 | Version 2 |
|---|---|---|
| The lab's arena, 61000 to 61039 | 95.1 / 4.7 | 94.3 / 3.7 |
| Cases that hold, and are safe | 55, 81 | 49, 82 |
| A separate arena in Python, six seeds a family, before the last two changes | 95.5 / 4.1 | 94.9 / 3.3 |
| Cases that hold, and are safe | 61, 82 | 56, 85 |
| Real anchors, of 535 | 454 | 445 |

So it is safer, and fewer cases hold. The lab's block was played twice, and first gave 94.4 / 3.8. The two changes between came from a model's attack script, and from `dodging` on 62000 to 62019.
One Python case got much worse: `late-movers` 63005, from 1.5% accepted to 38. [Its cause](bugs/credit-buys-a-voice.md) is half mended, and it now accepts 21%. More honest relays also lose their verdict for an epoch, by a factor of 1.5 to 2.

## Dissent, lines and anchors

| Option | Numbers | Kept |
|---|---|---|
| Dissent without a pair | Up to 0.4 of `thin`, 0.2 of `denial` | yes |
| Every line only as far as long routes show it | 94.2 verified, against 94.6 with the old line | no |
| That only where no neighbour gauges it | 94.5 | yes |
| By the second least excess, not the quartile | 0.1 or less | yes |
| Parties, and cutting disputed sides from an anchor | `thin` 88.3 to 87.0; others 0.1 to 0.4 | yes |
| Proof takes off 3 at most | Nothing | yes |
| Refusing a disputed side apart from its cohort | `spread` 96.9 to 96.4 | yes |
| Only anchors discount dissenters | 92.7 / 4.0 to 91.9 / 5.5 | no |
| Credit answers only lateness | `late-denial` 95.2 to 94.5, and no case safer | no |

## Escorts

Seeds 100 to 115. A member *objects* if a fifth of its party is so slow with it.

| Option | `calm` | `escorted` accepted | `denial` |
|---|---|---|---|
| The veto by lag of version 1 | 97.1 | 39.1 | 96.0 |
| Objectors at 30 ms dissent, and other towns judge the members | 94.6 | 15.6 | 92.0 |
| The same at 18 ms | 90.3 | 13.8 | 90.0 |
| The same for silence only | 97.1 | 27.4 | 95.6 |
| Judged at 30 ms, dissent at 100 ms, and no veto by lag | 96.7 | 16.4 | 94.1 |
| Judged at 30 ms, dissent for silence, and no veto by lag (kept) | 96.9 | 22.2 | 94.9 |
| That, only for members who lag behind the objectors | 97.0 | 29.3 | 95.5 |

On seeds 300 to 315 the kept one took `escorted` from 20.9 to 10.9. In the Python arena it took that from 25.1 to 6.3 and `late-escorted` from 13.3 to 15.6, and cost `calm` 0.5.
Allowing 5 ms more then gave back 0.25 verified, for 2 points of `escorted`. Remembering who has always objected was not built: an operator can stall a few honest relays at a time until all have.

## Why the honest are refused

In the worst epoch of 16 calm worlds, in % of the honest:

| Clause | % | Who |
|---|---|---|
| A stray loses its vote | 1.64 | 1.15 have lines of over 14 ms |
| Outvoted | 0.38 | A provider that peers badly with its town, mostly in Dallas on measured routes |
| Dissent | 0.34 | A few mistaken relays, or a next town with a bad route |
| Lateness | 0.23 | Remote towns with bad routes |
| The veto | 0.20 | Badly routed members of large towns |

Each is also how some liar looks, so nearly every relief is a trade. Seeds 100 to 119, in six or eight families, as points verified / accepted:

| Option | Change | Kept |
|---|---|---|
| One voice for dissenters who are slow with each other | +0.20 / 0 | yes |
| A late pair counts only against its more charged end | +0.60 / +0.9 | no |
| That, only if the other end is refuted and charged 1 more | +0.37 / +0.15 | no |
| The next town must be 8 ms slower to dissent | +0.08 / 0, but liars in Paris pass for Segovia | no |
| Discounting dissenters at a lag of 0.3 | +0.16 / +0.2 | no |
| Proof in proportion to the prover's own charge | -0.47 / +0.6 | no |
| Only cohorts charged under 0.7 give proof | -0.49 / 0 | no |
| Rifts of 18 ms split a side (four families) | -0.40 / -0.25 | no |

## After models attacked it again

The mends in [bugs/](bugs/) close shown holes, and gain nothing in the arenas. On seeds that nothing was tuned on:

| | Before | After |
|---|---|---|
| The lab's arena, 64000 to 64019 | 94.64 / 4.34 | 94.50 / 4.25 |
| Cases that hold, and are safe | 51, 82 | 51, 83 |
| The arena in Python, five families, 66000 to 66002 | 92.8 / 0.8 | 92.3 / 0.7 |

One case that got worse is `flood` 64018, from 1.3% accepted to 14: liars in a second town of Japan pass in its fourth epoch. The cause is the one voice for dissenters who are slow with each other.
Okayama's two dissenters now count as one, which is under any allowance, and its 24 liars then [prove](bugs/lying-towns-prove-each-other.md) 97 in Fukuoka. With that change alone undone, the case accepts 1.3% again, and it now [holds only against a side in credit](bugs/badly-peered-witnesses-lose-their-town.md).

## After the third attack

These mends also close shown holes at a small cost. Seeds that nothing was tuned on:

| | Before | After |
|---|---|---|
| The lab's arena, 68000 to 68019 | 94.16 / 3.37 | 94.13 / 3.33 |
| Cases that hold, and are safe | 50, 83 | 48, 83 |
| The arena in Python, four families, 67000 to 67004, three more epochs, before the last five mends | 96.1 / 3.4 | 96.0 / 3.4 |

So the fall from 4.2% accepted to 3.5 in the manual comes from its new seeds, and not from the rule. Its tables on wide faults, on countries but for the second row, and over time were taken before those five mends too.
