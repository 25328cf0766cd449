# Honest relays lost with no attack

Every refusal is paid for from the slack over 95%, so we looked for more of it. We found four faults and no slack: the vote
is on its frontier. Pairs such as 97/3 are % of honest relays verified / % of false claims accepted. They are means over the
accuracy check's three worlds, in process, on seeds 1-18. The rule changed between sections, so compare only within one.
[knobs.patch](honest-losses/knobs.patch) has most of the options that lost, as switches on the rule of commit dfb5078.

## Where the losses are

On three seeds of each world, 0.9-3.0 points were lost:

| Cause | Points | Can it be told from a lie? |
|---|---|---|
| A whole site is slow to its neighbours, or has none | 0.5-1.1, and 2.7 when it got its town contested | No: it is a host 1,000 km away |
| A line of over 13 ms | About 0.2; 1.1 with 30% home lines | No: a liar can pad itself to any line |
| All the rest | 0.2-0.5 | |

Two beliefs were wrong. We thought that 30% home lines left 92-94% verified; they leave 96.9%. The 92% is for 40% on lines
with a median of 8 ms, where one relay in 14 has a line of over 13 ms. And we thought that some `shifted` worlds fell to 94-96% when an
attack removed 15% of the witnesses. In 120 runs, the seven under 96% were nearly as low in their calm epochs, and six of them
mostly through contested towns.

With no attack, on seeds 13-18 and the rule of commit 7a6de80:

| World | Verified (worst) | World | Verified (worst) |
|---|---|---|---|
| As the check has it | 98.1 (94.8) | Half of the reports 10 ms late on average | 96.9 (92.9) |
| 30% home lines | 96.9 (93.6) | A fifth of the relays 8 ms late on average, all epoch | 94.3 (92.6) |
| 40% home lines of 8 ms | 92.2 (89.0) | 10% claim a town of their country at random (not counted) | 98.1 (94.9) |
| 10% of the measurements lost | 97.8 (95.8) | 10% claim any place at random (not counted) | 97.9 (94.8) |
| 25% lost | 94.8 (92.0) | 1,500 relays | 96.5 (92.5) |
| | | 600 relays, spread evenly over the sites | 89.0 (84.8) |

Silence must count as slow, and a relay that is slow for one epoch may have moved, so neither loss nor congestion can be forgiven.

## The vote

"Backed" is sleepers' `edge-backed`, where colluders with standing vouch for liars. Liars with no backers pass 0.01% of the time.

| Option | Calm | 40% home lines | Backed | Why it lost |
|---|---|---|---|---|
| As shipped | 98.49 | 92.2 | 0.45 | |
| Rivals only in directions with inhabited land | 98.50 | 92.2 | 0.45 | A slow host fails on any one rival, and one direction nearly always has land |
| Up to 14 ms of a witness's line taken off, counted from the fastest route | 98.55 | 93.2 | 0.49 | Newcomers who copy a lucky liar got 7.6% accepted, past a regression test's 4% |
| Up to 12 ms, counted as now | | +0.2 | | Colluders who stall to fake a line: 0.32 to 0.34 |
| The floor at the model's 2nd percentile, with no headroom | 98.54 | 92.9 | 0.50 | On straighter routes 0.13 to 0.32. With 5% more, `move` has 0.39 |
| Voices from a score of 10%, not 30% | 98.86 | 92.3 | 0.45 | Founders' `edge-backed` 1.8 to 2.7, `move` 0.18 |
| The longer line, and weights by the lead over the fastest route ([flatter-weights.patch](honest-losses/flatter-weights.patch)) | 98.55 | 92.7 | 0.30 | See below |
| A second chance from witnesses beyond 100 km, at 45% | +0.24 | | +0.02 | Founders' `edge-backed` 2.4 to 2.8, and the operator gets two places to stack |

The flatter weights looked like a gain on every count, on the two to four seeds that chose them. On eight others they added nothing to the
longer line with no attack, cost 0.6 points of countries, and took `hub-countries` from 0.6 to 1.0 accepted. Far witnesses outvote
a small country's few relays as readily as they outvote a few colluders.

## Long runs

We had believed that a country is lost when its last witness leaves. It was lost one relay sooner. A lone witness has nobody to be
scored by, so it scored 0, had no voice, and could not verify the next newcomer. Now a proven witness keeps its voice if the first round
finds no neighbour for it and does not contradict it. The operator gains nothing: it had a machine there, and two keys on that
machine kept each other's voices already.

Countries served at the end, after 125 epochs at 2% churn (94.2-94.4% at the start):

| Option | Countries | Kept |
|---|---|---|
| Before | 83.6 | |
| Every proven witness casts a small vote for its own voice | 86.9 | No: `move` 0 to 0.06 accepted |
| Only one with no neighbour, and only if it is not contradicted | 86.7 | Yes: no measured attack changed |

And on top of that, after 80 epochs at 3% churn:

| Option | Countries | Why it lost |
|---|---|---|
| As shipped | 88.4 | |
| A quarter of the weight that always votes against | 88.8 | Little gain, and a lone colluder can back claims from farther off |
| Also a least weight for any witness whose good route could tell | 88.9 | The same |
| An unproven lone founder keeps its voice too | 89.6 | One lying founder, and not two, could hold an empty place for later |

`driftway-lab longrun` went from 88.4% to 89.8%, and still fails by 0.1 point; on seeds 2 and 3, by 1.6 and 4.4. Either of the small gains might have
turned the first green, and would have hidden the others. We followed the seven countries that the first run then lacked. Two were down to one relay. Two had lost their
last witness with no successor, and one with a successor that it could not verify. One never had two founders in one town, and in one most relays were in a town 300 km from the witness.

**Is the churn fair?** It is harsh: a key lives 200 hours on average, and its successor is anywhere. But it is not wrong, and at a fifth of it the same
loss is only slower. We left it and the bounds alone.

**Can a lost country be regained safely?** On the anchors' real routes we took the nine remote countries with fewer than eight relays. For seven, some
anchor over 1,000 km away is as quick, within 1 ms, toward at least 27 of the 30 nearest sites abroad, and for four toward all 30. Pooling epochs cannot help, since routes do not
change, and a remembered fingerprint of the place is one that such a host can pad itself to. So neither was built.
[Refounding after a wait](scoring.md#countries-that-lose-their-last-witness) admits liars. [last-witness.md](last-witness.md) has the second attempt.

## Large and small rosters

At 90,000 relays the calm verdict was fine (98.5-99.2), but under `blend` up to 3.7 points were contested. Under alarm a founder needs one
backer for every 3,000 witnesses. That number grows with the roster and the sample does not, so a town of 18 supplies most of its own
support even next to a city.

| Option | `blend` at 90,000 | Cost at 9,000 |
|---|---|---|
| Before | 96.6 | |
| Clear whole towns afterwards, at 50% from outside | 97.9 | Founders' `edge` 8.0 to 8.5 accepted |
| Each doubted relay needs 60% from outside | 97.5 | `blend` and `edge` 0.01 more accepted |
| The same, only for those with three backers (chosen) | 97.5 | None: it acts from 12,000 witnesses |

Small rosters lose relays that have nobody near, and nothing mends that. In the lab's world with no attack, 500, 1,000, 1,500 and 2,500 relays have 91%, 94%, 96% and 97% verified.

Such relays were also taken for outvoted ones by the doubt about small countries, which then contested a tenth of a calm, sparse network. Leaving them out
took 600 evenly spread relays from 82.6 to 89.6, and changed neither `countries` nor `hub-countries` at 4,000 or 9,000 relays. It has a price: the false alarm had refused some liars by
accident, and `blend` at 1,500 relays went from 93.5/0.12 to 94.8/0.62.

## `countries` of a contested relay

The list was empty, which meant that nothing was ruled out and read as "no country". That was nearly every miss of the 99% target.

| List of a contested relay | Honest relays' country named: calm, `edge`, `countries` | Its length under those attacks | Contested liars whose country is wrongly ruled out |
|---|---|---|---|
| Empty | 99.8, 89.4, 92.1 | 0 | 0 |
| From the witnesses that keep their voices | 100, 99.8, 98.7 | 60-104 | 1-5% |
| From its strangers alone | 99.9, 99.3, 98.3 | 87-118 | 0 |
| All countries (chosen) | 100, 100, 100 | 250 | 0 |

The strangers' list is sound, but half of the world is hardly more use than all of it. It needs a second pass, and it changes with each draw, which a
client's hourly refresh would pay for, while equal lists compress to nothing. The full list meets the target by saying what was always meant, and
adds no knowledge. The median list stays at 2 or 3 countries, and 5 or 6 on sparse rosters. The mean is 4 with no attack, and 6 to 35 under one.
