# The last witness of a place

`driftway-lab longrun` lost 5 to 9 points of countries on seeds 1-3, against a bound of 5. [honest-losses.md](honest-losses.md#long-runs) has the first attempt.
We asked again how much of that is the rule's fault, and whether a lost place can be regained.

## What is lost, and why

We guessed that junior voices, the 60% bar for thinly backed newcomers and the imaginary opposing witness compound in thin places. That was wrong.
Listing every relay of every unserved country on eight seeds showed mostly newcomers with no witness within 500 km, and some lone witnesses.

To rank options we thinned the large countries (2,000 relays in all, small countries at full size) and ran 125 epochs at 2% churn, with voices maturing four times as fast.
Means of seeds 1-12 ([knobs.patch](last-witness/knobs.patch), against 3da2d03):

| Option | Countries, first tenth | Last tenth | Kept |
|---|---|---|---|
| Before | 95.7 | 91.2 | |
| A. A lone proven witness stays verified | 95.9 | 92.3 | Yes |
| A, and B: a lone founder keeps its voice | 96.6 | 93.6 | With guards, at first |
| A and B, and four times the vote for itself | 96.7 | 93.8 | No: more movers would slip past weak witnesses |
| A and B, and a quarter of the imaginary opponent | 96.8 | 93.7 | No: little gain |
| A and B, and no higher bar for the thinly backed | 96.6 | 93.5 | No gain |
| A and B, and both of those | 96.8 | 93.8 | No |
| That, and weight for any witness whose best route could tell | 96.2 | 92.2 | No: worse |
| A and B with the guards below | 96.2 | 93.2 | [B was taken out again](#why-b-went) |

The real run, by seed. "In line" is the control that verifies whoever has an unbroken line of relays within 500 km back to a founder. "After" has A, B and the alibis.

| Countries served | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| Before, first 50 epochs | 94.9 | 96.4 | 98.3 | 94.8 | 92.6 | 90.5 | 99.8 | 95.1 | 95.3 |
| Before, last 50 | 89.8 | 89.8 | 88.9 | 92.6 | 89.9 | 89.2 | 90.3 | 92.0 | 90.3 |
| After, first 50 | 96.5 | 97.3 | 98.3 | 94.8 | 93.0 | 91.1 | 99.7 | 97.8 | 96.1 |
| After, last 50 | 94.2 | 90.9 | 90.3 | 95.5 | 92.8 | 90.6 | 92.7 | 95.6 | 92.8 |
| In line, last 50 | 98.5 | 92.4 | 93.3 | 95.5 | 95.7 | 95.0 | 95.8 | 98.6 | 95.6 |

The mean loss fell from 5.0 points to 3.3, but of these seeds only the first went from failing to passing. On seeds 2 and 3 even the control is within 0.1 of the bound that
the rule's own start sets (92.3 and 93.3). Passing them takes a flawless verdict from one witness 500 km away, or a door into places that have no witness.

## The guards, and the price

Both grants are what a second key on the same machine already got. Each guard answers an attack on a draft:

| Attack | Guard |
|---|---|
| A mover and its one honest neighbour vote each other down, so that the last count has no witness against the mover | Solitude is judged on the first count |
| A crowd of movers fills its own draws, and reports that it never asked | No witness may be drawn within 100 km, whatever it reports |
| Two lying founders some way apart half prove each other, and the kept voices lift them over the bar (sleepers' `move`: 0.39% to 0.42% accepted) | A founder must score under 30%. Back to 0.39%. |

Founders' attacks in the accuracy check's worlds did not change. Sleepers' `edge-backed` went from 0.09% to 0.11% accepted in nine runs, through B.
False claims accepted by `driftway-lab search play`, on seeds 1 and 2:

| Plot | Before | After |
|---|---|---|
| `--world churn`, `start=newcomers claims=remote liars=200 epochs=30 reaction=retry` | 0, 0 | 0, 0 |
| `start=newcomers claims=countries liars=1350 epochs=8 reaction=retry` | 158, 5 | 158, 5 |
| `claims=remote liars=20 epochs=5` | 11, 11 | 11, 11 |
| `claims=countries liars=250 epochs=5` | 21, 38 | 21, 38 |
| `start=movers claims=remote liars=40 epochs=4` | 0, 0 | 0, 0 |
| `start=movers claims=countries liars=250 epochs=4` | 3, 9 | **7, 17** |
| `--world churn`, `start=movers claims=countries liars=70 epochs=20` | 4, 2 | **6**, 2 |

We traced the first of those two. Its extra movers are in countries with one honest founder. Those were closed to everybody, and are now as open as other small countries to an
operator who really has machines there for four epochs. B also lowers the price of an empty place from two founders to one founder and a newcomer. We had refused B for
that before, and now reasoned that it is the same number of colluders.

## Why B went

That was the wrong count. A newcomer costs an address, but a founder must be in genesis, and a careful launch makes that the dear part.
The search could not show it, because all of a plot's liars had one start. With `planted` founders, false claims accepted on seeds 1 and 2:

| Plot | Neither | A and B | A alone |
|---|---|---|---|
| `start=newcomers claims=remote planted=20 liars=1330 epochs=5`: one founder a place | 0, 0 | **729, 788** | 0, 0 |
| The same with `planted=40 liars=1310`: two | 826, 937 | 826, 937 | not run |
| `start=movers claims=countries liars=250 epochs=4` | 3, 9 | 7, 17 | 3, 9 |
| The same with `liars=1350` | 186, 153 | 232, 192 | 186, 153 |
| `--world churn`, `start=movers claims=countries liars=250 patience=20 epochs=10` | 24, 16 | 34, 28 | 24, 17 |
| The same with `liars=70 epochs=20` | 5, 2 | 9, 3 | 5, 3 |

So B halved the founders that an empty place costs, and all the extra movers but one were its doing. A costs that one mover, who could have had the same
verdict from a second key. Taking B out ([lone-founder.patch](last-witness/lone-founder.patch) puts it back) lowered the last 50 epochs of seed 1 from 94.2% of countries to 91.3%,
and, with the narrower alibis, the mean of ten seeds from 93.4% to 92.3%. The same three seeds fail, and so now does the run with 3,000 relays and detours.

## Doors

| Door | Result |
|---|---|
| [Refounding after a wait](scoring/refounding.patch) | 200 of 200 waiting liars accepted, in `NewcomersWaitForEmptyPlaces` |
| Heirs ([heirs.py](last-witness/heirs.py)) | Below |

An heir claims a place that has lost its last witness, and is as quick as that witness was toward its 30 nearest far witnesses. We modelled it outside the rule, on the long run's own rosters
(seeds 1-6, every relay within 300 km of a witness verified: 90.4-97.1% of countries at the end with no door), and on the 189 anchors that have under eight others within 500 km.
The liar is one colluder at the best host over 1,035 km away, padding its times.

| As quick, within | Lab: countries at the end | Lab: lost countries that the liar takes | Anchors: honest neighbours admitted | Anchors: places that the liar takes |
|---|---|---|---|---|
| 1 ms, toward all | 97.1-100 | 1 of 20 | **3%** | **20%** |
| 3 ms, toward 90% | 97.1-100 | 11 of 20 | 25% | 47% |
| 10 ms, toward 90% | 97.1-100 | 13 of 20 | 58% | 57% |

The strict door would have passed every one of these seeds and looked nearly safe. That is an artefact: the lab's relays of one town share their routes, and its routes are otherwise drawn
almost independently. Real providers in one town differ, and real traffic to a remote place runs through a hub where a liar can rent a machine.

Shutting the door wherever a far host of the roster would itself pass leaves it open at 50-84% of the places, and the liar takes 5-12% of those with only 390 other hosts to choose from.
It also needs state for places and probes between far witnesses. A cap or a rate limit does not help, because the liar is waiting and comes first, and is then the only verified relay of its country.
So no door was shipped, and the long run fails on three seeds of ten.
