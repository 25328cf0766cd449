# The worlds that version 5 is trained on

A fitted rule learns whatever tells the liars of its cases from the honest. A prototype with no proof learned that liars come in crowds, and accepted 60 to 96% of those who came a few at a time.
So `lab/wide` is a second generator, whose ranges are wider than any real network's. A model ported it from a prototype, and widened it.

## Its shape

| Option | Why it lost |
|---|---|
| More families in `lab/world` | Its cases must stay the same in every release, and real nodes must be able to play them. One generator would also share all its blind spots with the judge. |
| Only random plots, as in the prototype | Each choice is drawn alone, so an attack that needs five of them at once is hardly ever drawn. |
| A script for each known attack | The fit would learn the script. |
| **Random plots, of which each kind fixes the few choices that define it** | It won. A new kind is about ten lines. |

It knows no rule. The trainer brings a schedule, and gets the reports, the truth, and the least times that physics allows.
It takes Tor's spread, the drawn routes and the measured ones from `lab/world`, so it needs no data. A world takes about 40 ms to draw, and an epoch of 9,000 relays with 80 partners about 70 ms, at `-O1`.

The port has the prototype's delays. These are what honest pairs add to light in ms, as the median of 60 worlds of 3,000 relays on the anchors' routes, before most of the widening.

| Distance | Prototype: 10th, 50th and 90th percentile | `lab/wide` |
|---|---|---|
| Under 60 km | 1.2, 3.5, 19.2 | 1.1, 3.1, 17.5 |
| 400 to 1,000 km | 8.3, 18.7, 39.7 | 8.2, 17.3, 36.9 |

## What the first fits learned in place of the lesson

- **That liars have flaws.** Early weights refused nearly every crowd that disputed a lone town in the generator, and yet let 100 founders take Johannesburg from 30 in [a scenario](rule-5-scenarios.md).
  The first guess was that scenarios have no noise. That was wrong: with jitter, loss or home lines added, the crowd still passed in most cases.
  But by the odds of their choices, under a tenth of the drawn liars had neither a trick nor a far witness who found them late. Once half had no trick, and many could be caught only from nearby, the same weights let in about a fifth of such crowds.
- **Probably, that a small town's trouble is an attack.** Troubles were drawn where the relays are, and covers where the attack is, so a lone town had trouble only under attack. Single small towns now have their own. This was found by reading, and its effect was not measured alone.

So each attack needs its honest twin, and each kind its flawless form.

**That was not enough for the scenarios.** Weights `2a8447b4` failed 124 of 318. Weights `34861386`, fitted further on the wider worlds and behind a mended proof, failed 126, and many of them were other ones.
Fewer founders took towns, and more movers stayed. Over the same step, the arena's `anycast` case fell from 66.5% accepted to 6.5, and its `quick` case from 52.1 to 3.4, while `small` rose from 26.0 to 56.3.
The shipped weights, `4961ebd7`, behind a proof in which a few dissenters can split a town, fail 100. They accept 96.3% of that `anycast` case.
What must hold in every small world, such as that a crowd cannot outvote a town's witnesses, should therefore be in the proof, and not left to a fit.

## Kinds that a tester added

A model that attacked the first weights found four kinds that were missing: `flattered`, `quick-hosts`, `moving-homes` and `dead-keys`.

## What is not independent

- Training uses nothing of `lab/holdout`, and the generator was written without reading it.
- Five of the arena's ten held-out families have a like idea here: several hosts, dodging, feigned faults, decoys and outposts. Version 4's bugs called for them. Those families are unseen code, but not unseen ideas.

## What is missing

The trainer gives a third of its lessons two address families. No world has a dead address, a change of address, or a directory that unlists. No plot reacts to a verdict, except by taking new keys, and the trainer does not pass it one.
