# The attack search

The named attacks were written before the rule, and the rule was tuned on them. They say little about an operator who
has read it. We wanted a program that finds what we had not thought of, and a price for each country to hold `margin`
against. The current figures are in [docs/attacks.md](../docs/attacks.md); those here are of earlier versions.

## How it searches

An epoch at full size costs half a second or more, so a search gets some hundreds of plays. That decided the design.

| Option | What happened | Kept |
|---|---|---|
| Search over each relay's place and each report | Not built: a million dimensions, at one sample a second | no |
| A plot of 18 traits, with three squads of colluders | Every win can be printed, replayed and made a test | yes |
| Leave the hideout to the search | Not built. It can be computed: the host that lags least behind the claim, as its 60 nearest witness sites see it | computed |
| Start from random plots | In 100 plays against the starting rule, no refusal below 96.5% verified. Most traits do nothing alone | no |
| Start from known ideas, and keep the best of each kind of claims | 92.0% in 80 plays | yes |
| Draw the target evenly among countries | With 100 colluders, nothing below 97.8%, though a plot written by reading the code reached 91.4% with 20 | only for lies |
| Draw it by its honest relays | 81% with 100 (a later rule), by a plot that nobody had thought of | for refusals |
| Bisect on a flood's size | Not sound: success is not monotone. 150 liars once passed in Iceland, where 70 and 250 failed | no |
| Climb by factors of four, and then bisect | Steps over such windows | factors of two |
| One price a country | The escort of a single liar won 67 of 70, and hid what an operator with no machine there pays | two prices |
| Play many countries at once, or a smaller network | Not tried: the rule reads shares of the whole roster, so either changes the answer | no |

## What it found

Reading the code suggested new traits, and the search and the price ladder then found the sizes and places.

| Against | Attack | Result | Outcome |
|---|---|---|---|
| Starting rule | Any flood of about the town's honest relays | Iceland for 51 | The reason for a new rule |
| First version | The flood *vouches for* the honest. They stay believed, and only the outvoted were asked to object | 1,350 of 1,350, for free | Fixed at the third try |
| | The flood reports "did not ask", and such partners were skipped | 1,350 of 1,350, for free | Fixed |
| | 30 real machines among 130 keep quarrels under 80% | 100 of 100 | Fixed at that size |
| | 300 hecklers spread over the countries trip the doubt about small groups | 63-70% verified | Now 93-94% |
| | With 30% on home lines, slow honest relays count as scattered liars and excuse a flood | 8 of 9 floods accepted, on the accuracy check's worlds | 0 of 9, but only 92-95% are verified there |
| | 2% mistaken claims do the same | 1 of 9 | 0 of 9 |
| | 120 decoys excuse 800 liars in Spain | 800 of 800 | Still wins |
| Second version | Refused newcomers copy an accepted one, which has earned standing | 178 of 1,350 | 40, by a higher bar for standing |
| Final rule | 100 founders accuse all of the United States | 81% verified | Still wins |

The first fix for vouching let a believed relay object. But the vouched-for honest were still each other's contacts, so
their quarrels stayed too few. The second took them out in one round, which left near-even splits. The third votes twice.
The lesson: **every named attack has liars echo their partners, so nothing had tested a liar who is kind to the honest.**

## What the prices showed

- **The new rule is cheaper to fool than the starting rule in well-watched towns.** With the same search, an escorted
  liar needed 1,350 colluders in Vienna and found no win in Germany, the Netherlands or France against the starting
  rule. Against the first version of the new one it needed 22, 304, 640 and 208, and the final rule is about as cheap. The
  likely causes are its lower bars and its milder discount for a crowd, which verify more honest relays; we did not
  separate them. What it buys is the remote flood: Iceland from abroad went from 51 to 512.
- A hideout matters more than we guessed. From Frankfurt a flood of Spain lags far behind the honest. From the best host
  1,035 km away it lags about 20 ms, a third of the honest raise no objection, and the flood can pass.
- `margin` began as a quarter of the backers and ended as an eighth of a wider count. No constant makes it tight: price over
  `margin` runs from 0.7 to hundreds, because one lucky route sets the price and the verdict cannot see that route.
- The search for overstatement found no accepted liar with a `margin` above its colluders, in 140 plays.

## Wrong guesses

We expected silence, unpadded answers and too-fast reports aimed at objectors to get liars accepted. The search kept
neither of the first two in any plot that did, and too-fast reports won only because they also vouch. We expected
patience to be cheap, but 150 relays win nothing with a day in Iceland, and everything with a week.
