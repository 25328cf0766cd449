# Ruling between the sides of a town

Pairs such as 97/3 are % of honest relays verified / % of false claims accepted, for founders in their first epoch unless
stated. The accuracy check's worlds and attacks were played in process, with exact fakes on half the seeds. The rest of the
rule changed between rows, so compare only within a row. [likelihood-cut.md](likelihood-cut.md) has the approach that was built beside this one.

## The problem

Founders' `edge` held in none of 30 runs (86/7.5) and `edge-backed` in 7. With only honest witnesses voting, `edge` gave 98.8/0.0,
so the timing suffices and the trust does not. Listing the errors by town showed three kinds:

| Kind | Example | Size |
|---|---|---|
| An honest majority is contested by its liars | Warsaw, 450 honest and 165 liars | 5-20% of the honest |
| Liars outnumber a town, or a region | Chicago, Atlanta and St Louis at once | Up to 28% of the false claims |
| A clique where nobody honest lives | Halifax, Adelaide, Saigon | 1-8% of the false claims |

Guilt for each relay had been tried and had failed ([scoring.md](scoring.md)). The new idea was to sum evidence over a whole side.

## What was tried

| Option | Numbers | Kept |
|---|---|---|
| Guilt, summed over each relay's quick neighbours | `edge` 96-99/0.4-6.7 on `fitted` and `measured`. On `shifted` the American Midwest went to the liars in 3 of 4 runs, at 25-31 accepted | as a part |
| Only large, lopsided towns may convict at first | 4-5 of 12 `shifted` runs still had over 1% accepted in Europe and America | no |
| A record from witnesses beyond 150 km | Stockholm's liars 2-5%, its honest 60-100%. But Chicago's liars 70-90% and its honest 20-30% | no |
| The same beyond 600 km | Chicago's liars 5-10%, its honest 40-80% | yes |
| Beyond 450 or 750 km | 0.85 and 0.93 accepted, against 0.55 | 600 |
| Both records together | Half a point fewer verified, and no fewer accepted | no |
| Compare the two sides rival by rival ([paired_records.cc](sides/paired_records.cc)) | 96.5/2.7: liars at a hub beat the badly routed honest of Bucharest, Kyiv and Vilnius | no |
| Each side's own worst rival, and a minority wins only by proof | 95.8/0.55, and 96.3/0.6 once opposing convicts earned credit | yes |
| Refuse every small side with a poor record and a rival | 94.6/0.70 against 96.0/0.83 | no |
| Refuse every side that no outsider can check | Not run: they are 4% of the honest on `fitted` and 9% on real routes | only outposts |
| No doubt of outposts | `edge` holds in 5 of 12 and not 9, `edge-backed` in 7 and not 12 | doubt |
| Nobody is overruled | `edge` 93.7 verified, not 96.6 | overrule |
| 3, 4, 6 rounds | 1.19, 0.83, 0.79 accepted | 8 |

Why the Midwest flips: Chicago's liars sit in New York and New York's in Chicago, so each is quick with the other's honest
side too, and guilt has little to go on. The near towns are all held by liars, who back each other. Only far witnesses are clean.

A search over some 30 constants, one at a time, moved the runs that hold from 38 to 44 of 58. Most made no difference. The two
that matter are the grace on a poor record and the odds that both sides lie: a third more weight on slowness refuses real routes.

## When to rule

The first version ruled whenever 1.5% of the witnesses were discredited. Bad providers alone do that: calm runs fell from 97.6 to
96.0, the honest of flooded countries were silenced, and most floods of Spain passed.

| Count, over 12 worlds | Calm | Flood of Spain | `edge-backed` | `edge` |
|---|---|---|---|---|
| Relays discredited | 66-599 | 177-743 | 359-599 | 1,147-1,480 |
| Relays in guilty sides | 10-457 | 11-545 | 163-382 | 889-1,285 |
| Towns with a guilty minority and a clean majority | 0-2 | 0-7 | 20-63 | 40-124 |

So the last is used, and those towns must lie far apart. Hecklers meet that too, and cost a point (one run fell under 95%). They are
spread like everybody else, 1.1-1.3 times as bunched as chance against at least 1.8 for `edge`, which is the third condition. A bar of 0.9% of the
witnesses and not 1.2% mended one run in 92, but let 100 hecklers start a ruling.

## An operator who has read it

| Attack | Result | Change |
|---|---|---|
| A flood with 200-600 decoys, in 240 variants | With all discredited sides silenced, 15 newly passed | A side is overruled only if its story needs over 15% liars. Now 2 newly pass, and 12 are newly refused |
| Framers pose as convicts, but answer the victim from where they are | 200 of them handed Stockholm, Oslo or Warsaw to liars in 6 of 102 variants | Guilt alone overrules no side with the better record, and no strong one: 0 of 102 |
| The same, with 400 trusted accomplices 600-1,500 km away | 2 of 32 newly pass, both on real routes, with about 1,100 colluders | Still wins |
| Framers who only want refusals | With 400 colluders, 94% verified and at worst 90.7, against 97-98 | Still wins, during a launch only |
| Liars back nobody outside their town | No guilt, so no ruling: 94.7/6.9 with it and without | Still wins, as before |

Every report that involves a convict is the operator's choice, so guilt can always be forged or hidden. That was clear on paper, and
the first version was committed with the hole all the same; the framers found it in their first run.

## Newcomers at a tie

Sleepers' `edge-backed` had nothing to do with sides. One or two colluding witnesses tied with as many honest ones in a remote town,
and every newcomer there scored 45-52%. Asking 60% of all newcomers costs 0.8 points under churn. Asking it of those with under four
backers costs nothing measurable at 9,000 relays and 0.2 at 1,500, and took the runs that hold from 22 to 28 of 30.

## Result, and what still misses

Six epochs, on seeds 46-60, which had not been used before:

| Founders | Without | With | After one more change, made with these runs in view |
|---|---|---|---|
| `edge` | 94.8/9.8, holds in 0 of 45 | 96.4/1.8, 34 | 96.3/1.7, 35 |
| `edge-backed` | 98.0/2.7, 7 | 97.2/0.6, 37 | 96.9/0.5, 37 |

The tuning seeds had promised 0.6-0.9 accepted. `blend`, `light-blend`, `mute` and `move` lose 0.1-0.6 points of the honest, and hold as before.
Calm networks, floods without decoys and proven relays are untouched. It takes about 0.08 s at 9,000 relays and 1.1 s at 90,000, and next to
nothing once the founders are proven.

**The target is still missed**, mostly on `shifted`, where `edge` holds in 7 of 15 runs and `edge-backed` in 10.

- Liars who hold all of a region with two or three times its honest still win it (at worst 30% accepted).
- Where honest routes are as slow as a lie, as in southern Italy or Moldova, the liars can have the better record and the cleaner hands. With lies
  of 1,000-2,000 km the ruling verifies two points more, but accepts 3.5% and not 3.1%.
- An outpost passes if it is large against the crowd next door, or if too few liars are caught to start a ruling.
- About 45 constants were chosen, and not fitted. One likelihood for sides, with real routes' spread in it, might replace the ruling's cases.

## On seeds that nobody had run

[results-201-205.txt](scoring/results-201-205.txt) has the accuracy check on the rule of commit cdf095a: 112-117 of 126 cases hold, against 96-100 before the
sides, captures and markets. Founders' `edge` holds 26 of 30 runs and `edge-backed` 25. The other unlisted cases missed 19 of 870 runs, and 18 before, so nothing was gained there.
These seeds were started three times, since the attack search found two holes in the markets meanwhile; neither repair looked at them.

The last change to the sides came from listing each epoch's accepted liars by town. Most misses were a small town that was contested for four epochs and won in the fifth.
On seeds 61-76, over six epochs, of 96 runs of the two attacks:

| Option | Hold | Kept |
|---|---|---|
| Before | 77 | |
| A founder that was rejected in an earlier epoch has no voice | 78 | No |
| A doubt lasts five more epochs | 81 | Yes |
| Also an unevenness of 135, not 160 | 82 | No: one run's gain, and it rules on evenly spread liars |
| Also six backers needed, not three | 79 | No: it costs a point of honest relays in every attack |

On three kinds of world that were kept back, `edge` holds 25 of 45 runs (1 before), so the gain is real and smaller than the tuned worlds suggest. One thing got worse there:
with no attack and large crowds that no market lists, the worst run verified 85.5%, where it was 93.6%.

## Favours in place of guilt

Guilt needs the latency model to say where a suspect seems to be, so it fails where routes are bad, which is where it is wanted. Its code is in [sides/guilt](sides/guilt).
A *favour* needs no model: one witness side is quicker with one side of a split town than with the other. Everything that the route shares cancels.

| Option | Numbers | Kept |
|---|---|---|
| Favours against guilt, as a test of one side under `edge` | Area under the curve 0.98-0.99 against 0.95-0.97. With favours in the model, guilt added nothing | favours |
| Four sides a town, not two | Relays on a side with both kinds: 2,270 against 5,199. A bad provider had been put with the liars | four |
| The first rounds hear only far favours | Liars who would be accepted: 385 against 1,208 | yes |
| Plain logistic regression for the weights | Worse than the next row at the bar that we need | no |
| The same with a liar weighing 8-16 honest relays, on seeds 11-42 of three worlds, each plain, sparse and with crowds abroad | The constants of `trial.cc`. The record's weight was fitted at -7.13 and then set to -6 | yes |
| A fixed budget of refusals; records from far witnesses only; weighing a favour by its surprise; the rival's favours as a sign | No gain | no |

On seeds 1-10, plain and with crowds abroad, the two attacks then held in 108 of 120 runs with 0.5% accepted, against 82 and 2.6%. Three things got worse:

| Case | Guilt | Favours |
|---|---|---|
| 300 framers near a victim: verified | 96 | 94 |
| Liars who favour nobody beyond 600 km | 96.7/1.4 | 96.1/3.7 |
| Founders' `move` | 96.6 | 96.2 |

Favours are a tell that the operator can drop, or forge with machines near a victim. So they acquit only so far, and never hand a town to a side with a far worse record.

## Room for liars

Founders' `move` then missed in a fifth of its runs. Every liar is in Frankfurt, so Madrid, Oslo and Kyiv have just the circumstances of a lie, and were doubted though their liars had
been caught beside them. The old grace for evenly spread liars did not fire: those near Frankfurt are never caught, which makes the rest look bunched.

Runs that hold, of 250 each, on seeds 11-60 of five worlds. [room.patch](sides/room.patch) has the options as switches on commit 24aa761.

| Grace for a side | `move` | `edge-backed` | `edge` (accepted) |
|---|---|---|---|
| By how evenly the caught are spread | 202 | 235 | 237 (0.10) |
| By its size over the caught that are piled above 15% of their towns | 241 | 228 | |
| That, only where a minority was caught beside it | 222 | 233 | |
| The piles, and the part of the budget that is unseen | 244 | 234 | |
| That, with piles counted in full | 229 | | 237 (0.13) |
| That, with piles counted only beyond three deviations, and threefold | 247 | 233 | 236 (0.14) |
| That, with room for at least 6, or 10 | 241, 238 | | |

We had expected one of the two measures to do. Piles tell `edge` from `move`, and the unseen budget tells `edge-backed` from it, and neither tells both. The least room is 4, which keeps the doubt about
a small outpost in the unit tests' network, and costs a few runs of `move`. At 2,500 relays the room raises what `edge` gets accepted from 0.09% to 0.15%.

[results-301-305.txt](scoring/results-301-305.txt) has the accuracy check on new seeds, with this and the changes of [alibis.md](alibis.md) and [small-floods.md](small-floods.md): 13 of 930 unlisted cases miss, against 28 before on other seeds.
