# Estimating position and countries

**Problem.** Give `lat`, `lon`, `radius_km` and `countries` without reading the relay's claim, with 15% lying witnesses,
in about 16 µs a relay. The accuracy check flatters any estimator here, because most of its relays share a site with a
witness. So we added two worlds: `towns` (4,000 sites at real towns, with the check's fitted delays) and `anchors` (one
relay at each of about 540 anchors, on real routes). The figures below are means over those and the check's three worlds,
each with no attack, `blend` and `frame-fast`, under the starting rule. The score is the geometric mean of error + 10 km.

| Estimator | Score, km | 90th percentile | 99th | True country listed |
|---|---|---|---|---|
| The fastest witness's place, and its disc | 28.6 | 479 | 3,274 | 91.9% (86% under `frame-fast`) |
| Two-sided likelihood, fitted access line, first guess | not scored | 459 | 2,214 | |
| The same, tuned on 15 constants | 23.7 | 229 | 1,123 | |
| The fastest witness, by the slower of the two directions | 22.7 | 219 | 901 | 99.99% |
| That, moved when another place fits clearly better (chosen) | 22.1 | 196 | 868 | 99.99% |

**The wrong guess** was that a proper likelihood would win. It lost to the fastest witness wherever nobody lied (90th
percentile 107 km against 19 km in `fitted`). Routes are not independent: a badly connected host is slow to everybody, and
seventy slow answers outvote the three near ones and push the estimate away. Tuning then removed the model piece by piece.
It lowered the ceiling on a slow answer's cost from 80 until that cost was flat (24), kept only the 24 fastest answers, and
found the fitted access line worth nothing. What was left is the physics: a slow answer proves nothing. The loser is in
`position-estimate/two_sided_likelihood.cc`.

**What mattered most** was taking the slower of a pair's two directions. A relay gains nothing by it, since it could always
answer late, and a witness can no longer make an honest relay look near. Without it the same estimator scores 26.0 in place
of 22.9, and the radius covers 98.2% in place of 99.9%.

The relay's own report can be missing, so the estimator still has to outvote fast lies. Starting only from the three
fastest witnesses' places failed a test in which all three were liars. It now tries ranks 1 to 23, at a price for leaving the first.

**Countries** are a bound and not a likelihood, since a client asks "could it be in X?" about a relay that may be padding
its delays. Each answer is a disc, and land is ruled out when 1.5 witnesses, plus a share of those who would usually be able
to, put it outside theirs.

| Setting | Mean list | Median radius, km | Honest relay inside | A liar's true country listed |
|---|---|---|---|---|
| Discs by the model's fastest curve, share 25% | 6.4 | 174 | 99.79% | 99.0% |
| Discs by light in fibre, share 25% | 10.1 | 298 | 99.91% | 99.5% |
| Halfway, share 15% | 7.0 | 200 | 99.92% | 99.2% |
| Halfway, share 25% | 7.8 | 222 | 99.93% | 99.5% |
| Halfway, share 30% (chosen) | 8.7 | 257 | 99.96% | 99.96% |

The last column is what protects a person, so it decided. The means are high because `anchors` is sparse; in the check's
worlds the median list has 2 or 3 countries. On a seed and four attacks that tuning had not seen, the true country was listed
for 99.97% of honest relays and 99.87% of liars. The worst case was 98.2% of liars, in `measured` with `mute`.

**Speed.** Testing each 30 km place took 3 s under `blend`, because a liar's region is a continent. Patches that grow with the
region, and 16-bit arithmetic that compilers vectorise, brought it to 0.16 s for 9,000 relays.

**Limits.** The region is only as honest as the witnesses that the rule believes: where colluders outnumber a town's relays,
they can place an accomplice in it. The estimate for a relay with no near witness is pulled toward the nearest one, and its
radius says so.

**Under the final rule** (seed 106, the first epoch, four attacks). The rule gives a contested relay an empty list and the
widest radius, because a contested liar's accomplices had kept its true country off its list.

| World | Median error, km | 90th percentile | Inside the radius | True country named | List empty | Median list |
|---|---|---|---|---|---|---|
| The check's three | 4 | 7-20 | 99.9% or more | 99.0-100% | 0-1.0% | 2-3 |
| `towns` | 5-6 | 40-47 | 99.9% or more | 98.4-100% | 0-1.6% | 3 |
| `anchors` | 14-17 | 850-1,220 | 99.8% or more | 86-97% | 3-14% | 3-6 |

Where the true country was not named the list was empty, which rules nothing out, in all but about 0.01% of relays.
Such a relay now [lists every country](honest-losses.md#countries-of-a-contested-relay).

## When a position is shown

`verdict.csv` [put São Paulo in Virginia](bugs/a-vast-circle-is-shown-as-a-place.md). The estimate is sealed, so the mend is in what is shown. These are the relays of the last epoch of seven
worlds of `driftway-lab case`: `calm`, `spread` and `empty` with 1,000 relays and seeds 1 and 2, and `calm` with 114 and seed 3.

| Radius, km | Honest relays | Median error, km | Over 1,000 km off | Colluders | Over 1,000 km off |
|---|---:|---:|---:|---:|---:|
| Up to 1,500 | 5,024 | Under 50 | 0% | 5 | 0% |
| To 2,000 | 54 | 42 | 4% | 26 | 50% |
| To 3,000 | 98 | 373 | 8% | 149 | 31% |
| To 5,000 | 80 | 1,031 | 50% | 94 | 26% |
| To 10,000 | 41 | 2,220 | 95% | 131 | 49% |
| More | 130 | 8,170 | 98% | 174 | 66% |

`explain` and the page had stopped at 10,000 km, a hemisphere. That still showed 121 honest relays of which two thirds were over 1,000 km off. The bound is now 3,000 km.
Its price is the position of 225 more colluders, of which three fifths were within 1,000 km. Their `countries` are still shown.
