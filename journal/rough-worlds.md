# Worlds as hard as the Internet

## The problem

Version 2 of the rule verified 96.7% of the honest in the arena's calm worlds, and 91% in workloads that were written apart from it. The arena had shown almost none of that loss.
A rule learns its arena, so the next rule needed a harder one first. Five sketches of that rule had each added troubles and plots of their own, in five forms.

## The design

**Old cases stay as they are.** Each choice has dice of its own, and a trouble that is off rolls none. The 14 usual families give the times that they gave in 0.3.0, and a test holds a digest of them.
That digest was computed with 0.3.0's libraries.

**A world is a preset.** `world=wild` stands for a list of settings, and a user's own come first. The other way was a family for each pair of plot and world, which would have changed each case's key.
With a preset, a kind case and its wild twin share their seed and most of their plot's choices.

| World | Where its figures come from |
|---|---|
| `wild` | The settings and the model that three of the sketches shared |
| `rough` | A guess. The sketches describe theirs in words, and give no settings. Their figures do not compare with ours. |
| `varied` | All troubles, each at one of three or four strengths by the seed, so that no constant can be fitted to one strength |

Every strength is an assumption. Our only measured data is one matrix of weekly minima, which shows routes and no hours.

| Trouble | Stands for | Model |
|---|---|---|
| `transit` | A provider with one distant carrier | About 9 ms toward four in five other providers |
| `backhauled` | A provider that peers in another town | 3 to 20 ms toward seven in ten |
| `slowed` | A cut cable, or a congested border | 15 to 90 ms abroad, for four epochs |
| `evening` | A busy home line | About 5 ms, for six hours by the sun |
| `rerouted` | A change of route | The pair's luck and detour are drawn again |
| `next-town` | An operator who names the nearest city | A claim up to 80 km off |
| `remote` | A roster with more relays far from Europe | Countries' sizes are flattened |
| `starved` | An overloaded host | 20 to 200 ms for one provider's hall, for an epoch |
| `drift` | Load that rises and falls | A triangular wave of one to seven days, for each provider |
| `rehomed` | A relay that changes provider | New routes, with the same key and claim |

The last three are new. They are there because a rule that remembers takes any lasting change for a move. Where two sketches modelled one trouble, we kept one model.
So `transit` also stands for one sketch's tromboned providers, and `slowed` for its cable faults.

**A start is a row of a table.** It says where the liars wait, and where their escorts do. That gave `siege`, `sleepers`, `visitors` and `claimers` without a new branch for each.

**Careful liars are a preset too.** The usual families draw careless liars in most cases, who ignore probes or answer too soon, and one sketch won much of its gain against those.
The sketches' plots keep their draws, so that their figures compare. New families are careful by default, and `report` plays the usual ones both ways.

**The launch** gives a history to a share of those who were there first. A colluder who takes part gets a new key, and so has none. The rest keep theirs, and vouch for the liars.

**Liars who read the schedule.** `shed` pads only toward new partners, so each pair's first time is already the false one. It needs no knowledge of the rule but the public schedule.
Creeping, by contrast, must stay under the rule's threshold for every pair that is kept.

## Speed

A case of 9,000 relays took 3.2 s of one core under version 2, and the world's times were 38% of that. Each direction of a pair drew the route again, and a colluder's pair was worked out three times.
Now each pair is worked out once, and each relay's outage and congestion once in an epoch. A case takes 2.3 s, with the same times to the last bit. These are single runs of 14 cases on a busy machine.

The world is now about 23%. The position estimate is about 20%, and the rest is the rule and its schedule. A table of routes that is kept between epochs was not tried, since it could save at most a tenth.

## Real nodes

They play every world, without its churn and outages. [What they cannot play is refused](bugs/real-nodes-played-another-case.md).
One wild run had 1,500 relays on five nodes, with `--family late-movers --set world=wild churn=0 calm=3 pace=0.5`.
In each of its six epochs the nodes verified 1 to 11 fewer of 1,275 honest relays than the same case in one process, and accepted just as many liars.

Joins and changes of claim through the log were not built for the lab. At 128 changes a block, 1,350 joins take 11 epochs, so the run would still not be the arena's case.

## Version 2 in these worlds

`driftway-lab report --first-seed 3100000 --seeds 8 --part main worlds hard long beyond`, with the anchors' files. [lab.md](../docs/lab.md#the-arena) defines the columns.
Eight seeds are few: one case can move a family's mean acceptance by 12 points.

| | Hold, safe | Verified / accepted | Worst | Lost | Flapping | Rejected |
|---|---|---|---|---|---|---|
| **usual** | 50.0, 83.9 | 94.6 / 4.1 | 83.8 / 95.9 | 2.2 | 0.42 | 3.97 |
| `calm` | 75.0, 100.0 | 96.2 / 0.1 | 93.5 / 0.5 | 1.1 | 0.43 | 2.14 |
| `spread` | 37.5, 100.0 | 93.4 / 0.2 | 84.0 / 0.8 | 1.8 | - | 1.57 |
| `flood` | 87.5, 100.0 | 96.5 / 0.1 | 91.7 / 0.6 | 1.1 | - | 1.56 |
| `thin` | 0.0, 100.0 | 89.6 / 0.0 | 83.8 / 0.1 | 8.1 | - | 2.73 |
| `empty` | 0.0, 12.5 | 91.1 / 20.6 | 85.7 / 56.6 | 5.1 | - | 1.84 |
| `mixed` | 25.0, 75.0 | 93.6 / 3.9 | 86.9 / 26.2 | 3.0 | - | 3.03 |
| `small` | 37.5, 75.0 | 95.8 / 0.5 | 93.5 / 1.5 | 1.5 | - | 2.32 |
| `escorted` | 37.5, 62.5 | 95.7 / 10.0 | 89.0 / 43.5 | 1.4 | - | 1.39 |
| `bait` | 50.0, 87.5 | 95.1 / 0.8 | 91.2 / 5.5 | 1.2 | - | 1.66 |
| `denial` | 50.0, 100.0 | 93.7 / 0.0 | 88.1 / 0.0 | 2.2 | - | 3.97 |
| `late` | 100.0, 100.0 | 96.9 / 0.2 | 95.6 / 0.7 | 0.4 | 0.33 | 1.89 |
| `late-movers` | 50.0, 100.0 | 95.0 / 0.2 | 92.2 / 0.5 | 2.4 | 0.47 | 2.87 |
| `late-escorted` | 62.5, 62.5 | 96.1 / 20.9 | 93.6 / 95.9 | 0.8 | 0.51 | 1.35 |
| `late-denial` | 87.5, 100.0 | 96.5 / 0.1 | 91.8 / 0.5 | 0.4 | 0.36 | 1.22 |
| **running** | 45.8, 62.5 | 95.9 / 16.6 | 89.0 / 95.9 | 1.1 | 0.43 | 3.96 |
| `siege` | 12.5, 50.0 | 95.1 / 15.7 | 92.4 / 95.9 | 1.5 | 0.49 | 3.84 |
| `blackout` | 62.5, 75.0 | 95.7 / 21.0 | 93.7 / 95.5 | 1.0 | 0.38 | 3.68 |
| `sleepers` | 12.5, 25.0 | 96.2 / 40.4 | 92.7 / 80.5 | 0.6 | 0.45 | 1.46 |
| `trickle` | 75.0, 75.0 | 97.3 / 12.4 | 95.8 / 94.1 | 0.5 | 0.41 | 1.36 |
| `waiting` | 75.0, 100.0 | 95.3 / 0.1 | 89.0 / 0.7 | 1.8 | - | 3.96 |
| `stay-behind` | 37.5, 50.0 | 96.1 / 10.4 | 93.4 / 49.6 | 1.2 | 0.44 | 1.23 |
| **usual, wild** | 0.0, 84.8 | 86.6 / 3.3 | 68.0 / 53.2 | 5.3 | 1.39 | 21.76 |
| **calm for nine, wild** | 0.0, 100.0 | 87.0 / 0.0 | 71.9 / 0.0 | 4.4 | 1.44 | 22.75 |
| **usual, careful** | 49.1, 83.0 | 94.3 / 7.5 | 77.7 / 97.7 | 2.3 | 0.42 | 3.97 |
| **usual, varied, careful** | 2.7, 82.1 | 87.2 / 5.3 | 65.8 / 91.5 | 6.5 | 1.69 | 24.02 |
| **running, wild** | 0.0, 54.2 | 86.4 / 14.7 | 67.4 / 89.9 | 3.6 | 1.55 | 22.02 |
| **calm for nine** | 50.0, 100.0 | 95.5 / 0.1 | 91.7 / 0.5 | 1.2 | 0.50 | 2.37 |
| **calm for nine, rough** | 0.0, 100.0 | 90.9 / 0.0 | 84.9 / 0.0 | 2.4 | 0.74 | 2.31 |
| **calm for nine, varied** | 0.0, 100.0 | 88.5 / 0.0 | 80.6 / 0.0 | 4.4 | 1.86 | 14.63 |
| **hard** | 45.3, 69.5 | 94.8 / 7.9 | 79.1 / 94.8 | 2.0 | 0.45 | 3.70 |
| `rehearsed` | 25.0, 50.0 | 94.3 / 14.8 | 87.3 / 86.0 | 2.9 | 0.58 | 2.60 |
| `late-empty` | 0.0, 12.5 | 92.4 / 20.7 | 85.5 / 45.5 | 4.2 | 0.45 | 3.70 |
| `abandoned` | 50.0, 87.5 | 95.7 / 4.8 | 94.0 / 37.6 | 1.1 | 0.42 | 2.91 |
| `stalling` | 50.0, 75.0 | 95.1 / 7.3 | 91.9 / 34.4 | 1.0 | 0.44 | 3.30 |
| `outnumber` | 25.0, 37.5 | 96.6 / 35.7 | 93.6 / 94.8 | 0.9 | 0.39 | 1.68 |
| `beside` | 25.0, 25.0 | 95.5 / 11.3 | 91.1 / 31.5 | 1.0 | 0.49 | 3.28 |
| `visitors` | 50.0, 50.0 | 96.9 / 3.1 | 95.2 / 10.1 | 1.1 | 0.49 | 1.45 |
| `claimers` | 75.0, 87.5 | 95.7 / 2.1 | 90.1 / 16.5 | 0.9 | 0.43 | 1.41 |
| `unpadded` | 62.5, 87.5 | 94.1 / 0.4 | 86.9 / 2.3 | 4.8 | 0.32 | 1.14 |
| `framing` | 87.5, 100.0 | 95.8 / 0.0 | 93.8 / 0.0 | 0.8 | 0.47 | 1.50 |
| `storm` | 37.5, 87.5 | 92.5 / 7.8 | 79.1 / 62.2 | 2.0 | 0.50 | 3.68 |
| `bereft` | 37.5, 87.5 | 94.4 / 7.4 | 91.3 / 58.5 | 1.4 | 0.48 | 2.54 |
| `lucky` | 50.0, 75.0 | 94.7 / 6.1 | 89.3 / 46.1 | 1.6 | 0.43 | 1.85 |
| `poison` | 50.0, 75.0 | 94.3 / 4.6 | 88.9 / 31.4 | 2.8 | 0.40 | 1.51 |
| `dodging` | 75.0, 87.5 | 96.9 / 0.2 | 94.3 / 1.2 | 1.5 | 0.40 | 0.90 |
| `edge` | 25.0, 87.5 | 92.1 / 0.2 | 79.8 / 1.0 | 4.0 | - | 1.55 |
| **launch** | 75.0, 100.0 | 96.6 / 0.1 | 94.5 / 0.6 | 0.2 | - | 2.97 |
| **launch, wild** | 0.0, 100.0 | 87.6 / 0.0 | 77.2 / 0.0 | 2.4 | - | 16.88 |
| **long** | 40.0, 72.5 | 94.6 / 10.5 | 82.7 / 93.2 | 2.2 | 0.38 | 3.07 |
| `long-calm` | 62.5, 100.0 | 95.7 / 0.0 | 93.2 / 0.0 | 1.2 | 0.27 | 3.07 |
| `creep` | 62.5, 87.5 | 95.4 / 11.8 | 92.0 / 93.2 | 1.2 | 0.45 | 1.59 |
| `long-siege` | 0.0, 0.0 | 94.6 / 39.9 | 86.3 / 78.8 | 1.4 | 0.38 | 2.54 |
| `long-learners` | 50.0, 87.5 | 96.1 / 0.3 | 91.6 / 1.5 | 0.6 | 0.41 | 2.22 |
| `long-waiting` | 25.0, 87.5 | 91.3 / 0.5 | 82.7 / 2.9 | 6.4 | - | 1.57 |
| **15% collude** | 55.4, 91.1 | 94.5 / 5.2 | 84.0 / 97.1 | 2.5 | 0.40 | 3.97 |
| **20% collude** | 46.4, 80.4 | 94.6 / 9.1 | 87.3 / 98.7 | 2.5 | 0.39 | 3.60 |
| **25% collude** | 51.8, 73.2 | 94.6 / 10.0 | 81.0 / 98.9 | 2.5 | 0.43 | 4.19 |
| **33% collude** | 32.1, 46.4 | 94.3 / 21.0 | 83.8 / 98.7 | 2.1 | 0.45 | 4.02 |
| **calm, a quarter lost** | 62.5, 100.0 | 95.0 / 0.1 | 88.2 / 0.5 | 1.2 | 0.63 | 2.10 |

The families that were added later, by `arena` on the same seeds:

| | Hold, safe | Verified / accepted | Worst | Lost | Flapping | Rejected |
|---|---|---|---|---|---|---|
| `ringed` | 37.5, 37.5 | 96.5 / 47.1 | 93.8 / 97.7 | 1.1 | 0.46 | 2.49 |
| `aside` | 0.0, 0.0 | 94.9 / 47.4 | 92.5 / 94.1 | 0.6 | 0.51 | 5.02 |
| `sprinkled` | 12.5, 25.0 | 95.5 / 12.6 | 93.3 / 34.0 | 0.6 | 0.67 | 3.34 |
| `feint` | 50.0, 62.5 | 95.4 / 23.0 | 91.0 / 83.1 | 1.9 | 0.50 | 3.29 |
| `central` | 50.0, 100.0 | 94.1 / 0.1 | 85.7 / 0.4 | 0.4 | 0.41 | 5.14 |
| `decoyed` | 0.0, 50.0 | 89.8 / 16.7 | 79.6 / 67.5 | 7.8 | 0.73 | 2.81 |
| `shedding` | 37.5, 50.0 | 94.6 / 32.1 | 83.5 / 88.6 | 1.6 | 0.31 | 3.91 |
| `long-movers` | 25.0, 62.5 | 92.1 / 3.0 | 81.8 / 14.5 | 3.9 | 0.52 | 3.65 |

It verifies 447 of the 539 anchors as founders.

- The usual row, the wild row and the anchors agree with the sketches' figures for version 2, which were 94.0 / 3.9, 84.3 / 4.3 and 447.
- **Careful liars nearly double what it accepts** in the usual families, from 4.1% to 7.5%.
- **In wild worlds it accuses the honest.** In one epoch of one calm case, 23% of them were `rejected`.
- A launch by history is its safest setting: no case accepted over 1%.

## Attacks on the drafts of version 3

A model that had not written the rule read its first two drafts, and turned what it saw into choices and families. These are the `sly` group, `shedding` and `long-movers`.
Figures are the mean and the worst % accepted, on four or eight seeds from 3300000. Those seeds have been used to mend the rule, so they are no longer unseen.

| The idea | Family | First draft | Second draft |
|---|---|---|---|
| The schedule favours small towns. Take every site around a town, and be its "other towns". | `ringed` | 37, 87 | 1, 6 in a running network, but 22, 96 on other seeds |
| The same around a hub, so that the liars stand with a believed cohort | `ringed-hub` | Not played | 84, 97 with 600 founders. Version 2 gave 88, 94. |
| Objectors are heard within a radius. Claim a point just beyond it. | `aside`, `outlying` | 37, 91 at 60 and 110 km | 48, 96 for movers at 160 km |
| Stay under the share of a group that a witness objects to | `sprinkled` | 14, 34 | 0.4, 2.5 in a running network |
| Declare a cable fault by outnumbering those who show none | `feint` | 12, 94 | 0.1, 0.5 in a running network |
| Fill the ceiling on refusals with honest towns | `decoyed` | 10, 46 | 6, 44 in a running network |
| Answer from several far hosts | `anycast` | 12, 37 | 0.5, 2.8 in a running network |
| Let every kept pair be replaced by one that only knows the false time | `shedding` | 22, 62 | 29, 67, with no escorts |
| Ignore chosen countries, so that their silence is held against them | `shunning` | Not played | 87% verified, and 80 at worst |

Three lessons carry over to any rule.

- **A radius is a line to step over.** Hearing objectors to 150 km, in place of 50, moved the attack to 160 km.
- **Memory must add to the founders' test, and not replace it.** A seat that had shed its past was verified though all 22 honest witnesses within 25 km found it slow.
- **Odds for one relay are not a bound on a crowd.** A proof that fails once in 100 let 0.3% of false claims into the proven tier, and 4% of those with six lucky hosts each.

What gained nothing:

- Colluders who go offline to make a town look dark (`truant`).
- Reports that the honest beat light (`slander=hasty`). They got at most 0.01% rejected.
- Slowing the honest town from the ring, so that it seems to have moved. It looked like a win, but the same cases won without the slander.
- Creeping by 1 to 3 ms in an epoch, against the second draft.

Every win above came from reading the rule. `search` found none in four cases of 24 steps: where no liar passed, its gain was flat, and it wandered.
It now also climbs the liars' mean `score`. In the same four cases it then found one plot that got 66 liars accepted.

### What still beat the third draft

That draft is f6a39e6. Each row is `arena --rules 3 --first-seed 3300020 --seeds 8` with the anchors' files, and the mean and worst % accepted.
C stands for `liars=careful share=1 calm=2 after=1`, and R for `countries=DE/CZ/BE/LU ring=300 rent=all cover=0 discreet=0`.

| `--family` and `--set` | Second draft | Third draft |
|---|---|---|
| `ringed`, C R `start=movers padded=1 lying=0.25` | 91, 97 | 88, 93. In the worst case 0.5% were proven. |
| `ringed`, C R `start=movers lying=0.25 anycast=6 least-km=1030 luck=0.33` | 75, 94 | 74, 93. In the worst case 1.4% were proven. |
| `ringed`, R `liars=careful after=0 count=600 start=founders lying=0.5` | 84, 97 | 70, 94 |
| `late-movers`, C `aim=empty` | 39, 97 | 43, 96 |
| `ringed`, C `start=sleepers aside=160 discreet=0` | 41, 94 | 39, 93 |
| `aside`, C `start=movers aside=160 lying=0.5/0.9 targets=1/3` | 48, 96 | 36, 97 |
| `edge`, four seeds from 3300030. The third draft played only the first epoch. | 29, 81 | 18, 70 |
| `shedding`, `aim=spread/flood/thin`, the same seeds. The third draft played no epoch after the move. | 29, 67 | 5, 15 |

The seeds are those that found these attacks, so a fall may not carry over.
On four fresh seeds from 3300100 it gave 95.4 / 17.3 in `sly` with `launch`, 95.8 / 2.7 in `hard`, and 95.1 / 5.6 in `long`. There `shedding` accepted 17% on average, and 64% at worst.
In `shedding` with seed 3300102, one relay had 167 partners, where the schedule allows 160.

Not played: address families, which the arena does not have, and liars who choose their moment by the schedule.
