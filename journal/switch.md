# Putting version 3 of the rule into the product

A model made these choices. [rule-3.md](rule-3.md) has the rule itself.

## What standing carries over

The switch should cost the honest no epoch, and admit no liar that version 2 refuses. Version 3 starts with no pair's past, so all that it has is version 2's counts.

The first mapping called a witness refused if its count of refusals was above 0. But version 2 lets a witness's credit absorb its first four refusals, which it does not count.
So relays that had moved in the last hours before the switch got a seat, and their new times became their past. The switch's epoch is public a week ahead.

Each row is 12 seeds (100 to 111) of each family with 3,000 relays, switching one to four epochs into the attack, under the first draft of version 3.
A cell has the mean change in the % of the honest who are verified, and then the liars, over all seeds, who were refused before the switch and verified after it.

| Mapping | `calm` | `spread` | `empty` | `escorted` | `late-escorted` | `late-movers` | `sleepers` |
|---|---|---|---|---|---|---|---|
| No switch: one more epoch of version 2 | +0.3 / 0 | -0.1 / 0 | +0.1 / 11 | -0.3 / 419 | -0.2 / 9 | +0.2 / 9 | 0.0 / 114 |
| Refused only if in debt | 0.0 / 0 | +0.5 / 5 | +0.8 / 17 | +0.4 / 410 | +0.6 / 139 | +1.7 / 67 | +0.2 / 4 |
| **Also if it is losing credit** | -0.3 / 0 | +0.3 / 3 | +0.7 / 17 | +0.2 / 28 | +0.3 / 64 | +0.4 / 26 | -0.2 / 0 |
| And it starts with three misses, not one | -0.5 / 0 | +0.1 / 0 | +0.5 / 16 | 0.0 / 28 | 0.0 / 64 | +0.2 / 26 | -0.4 / 0 |
| And twice the dispute | -0.7 / 0 | +0.1 / 0 | +0.3 / 6 | -0.1 / 28 | -0.1 / 64 | +0.1 / 19 | -0.4 / 0 |
| And four times the dispute | -0.7 / 0 | -0.1 / 0 | 0.0 / 4 | -0.4 / 28 | -0.4 / 31 | -0.1 / 0 | -0.7 / 0 |

The row in bold was chosen. The harsher ones also hold down the honest whom version 2 refused by chance, and a dispute fades, so they probably only put the admissions off.
**So the switch does admit some refused liars:** those whom version 3 judges differently, most of them behind escorts.
It can cost the honest too. With 9,000 relays, seed 0 of `calm` fell from 98.2 to 95.1%, because version 3 objects to large towns there with or without a switch.

## On real processes

These ran on three cores of a busy machine, with an early draft of version 3.

`driftway-lab run --relays 9000 --nodes 9 --seats 32 --epochs 3 --epoch-seconds 200 --warm-up-seconds 25 --family spread` gave nearly the arena's figures. The two have different beacons.

| % verified / % accepted | Epoch 1 | 2 | 3 |
|---|---|---|---|
| On the nodes | 96.37 / 0.44 | 96.99 / 0 | 97.09 / 0 |
| In the arena | 96.02 / 0.51 | 96.50 / 0 | 96.59 / 0 |

Version 2 had verified 90 movers, most of whom beat light, in `--relays 600 --nodes 5 --family late --set aim=flood countries=IS calm=4 start=movers`. Version 3 verifies none of them.
No verified row of that run has a radius over twice its `within_km`, where version 2 gave one 250 and 18,667 km.
Resumed on one core beside eight busy loops, the run's first verdict left about 45 more relays unverified than usual, and rejected none. Version 2 had once rejected 99 after such a restart.

## The demo

It keeps its size, attack and default seed. In the arena, its settings keep the promise on 73% of seeds 8000 to 8299, with means of 96.4 / 0.4
(`driftway-lab arena --family spread --relays 1000 --first-seed 8000 --seeds 300 --set after=1 churn=0 outages=0`).
On real processes, an earlier draft kept it on only three of seeds 1 to 8, where the arena kept it on four. The worst figures were 93.9% verified, and 1.9% accepted.
**The default seed is one that misses:** it accepts 2 of 151 false claims, both in one town of Cyprus. `make demo SEED=N` plays another.

Six demos at once on three cores delayed one time in a hundred by 4 to 20 ms. Only one then kept the promise, and the worst verified 88.4% or accepted 5.1%.

## How far clients prefer the proven

About 1% of relays are proven, and all clients make the same choice. These options were reasoned about, and not measured.

| Option | Trouble |
|---|---|
| `proven` hides all weaker relays of its country, as the other bases do | One lucky relay would get all of a country's users, and see them all. |
| The proven, topped up with others to a least number | Whatever picks the others can be ground for, or changes every hour. |
| Weights | A torrc and a list of ids have none. |
| **The proven hide their equals only if they are at least half of them** | It seldom applies today. |

The last at most doubles a relay's share. Liars who dilute the proven only bring back the old choice.
It first ranked the proven as `other-places`, so three of them hid the other 27 relays of a lone town. Now the best unproven relay sets the bar.
The price is that `own-town` relays are offered beside a few proven ones, if their country has no `other-places` relay.

## The genesis's four old settings

Version 3 reads neither the two percentages nor the two numbers of epochs in `AuditParameters`. No option ever set them, so users have nothing to change.
They stay in the genesis's bytes, since old epochs recompute by them, and a node still uses the percentages to decide whether its own report is too thin to send yet.
