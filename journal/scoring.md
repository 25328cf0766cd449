# Scoring a claim

[docs/verdict.md](../docs/verdict.md) states the rule and its measured table. This is how its vote and its disputes came about, up to a rule that held
96-100 of the 126 cases. The misses recorded here were taken up in [sides.md](sides.md) and [likelihood-cut.md](likelihood-cut.md) (founders' `edge`),
[captures.md](captures.md), [hecklers.md](hecklers.md) and [honest-losses.md](honest-losses.md).

Pairs such as 97/3 are % of honest relays verified / % of false claims accepted. Unless stated, they are means over the accuracy check's
three worlds and three to five seeds, with founders and one epoch, in process. The rule changed between rows, so compare only within a
row. Tuning used seeds 1-65. Seeds 101-105 were first run on the frozen rule, as of commit 5553f7e but for its `offline` reason;
[results.txt](scoring/results.txt) has every row. Eight of them, rerun on the final code, were the same.

## Where we started

Three floating-point sketches came before this project's code. On the accuracy check (seed 5, three calm epochs, three attacked):

| Case | Majority | Dissent: an outvoted minority can veto | Crowd limit: a remote crowd over 11% cannot vouch for itself |
|---|---|---|---|
| Cases that hold, of 126 | 74 | 50 | 80 |
| No attack, `fitted` and `measured` | 96-97 | 92-99 | 96-98 |
| No attack, `shifted` | 96-97 | 26-55 | 36-54 |
| Sleepers flood a country | 95-98/0 | 10-99/0 | 28-98/0 |
| Founders flood a country | 95-96/100 | 3-98/0 | 60-98/0 |
| Founders claim every country alike | 92-94/42-47 | 59-63/0-4 | 38-94/42-44 |
| Colluders really outnumber a town or region | 95-97/28-100 | 89-97/0-0.2 | 72-98/0, once 100 |
| Colluders call their neighbours slow | 96-98 | 10-29 | 36-98 |

The two cleverer rules were tuned on two worlds and collapsed on others. On independent worlds with no attack they verified 66% and 68%, the
majority 94%, and a verifier that was told who is honest 97%. So the timing is good enough, and the trust is not.
The majority rule was ported first ([starting-rule/](scoring/starting-rule/)). Its worst miss is the case that the project exists
for: founders in Frankfurt who all claim Iceland were all accepted.

The limit was known too. A set of at most 15% that some far host can imitate toward everyone else gives the same reports whether it is
honest or not, and on real routes 5.5% of the relays nearly form one. So the task was never proof. It was to find odds that refuse
floods and survive bad routes and hecklers.

Two rules were then built side by side: this one, and one that looked for trust in the graph ([rival-rule.md](rival-rule.md)). Trust that
flows outward from a core failed there. Both ended at the same idea, counting the outvoted, and this one took from the other its
discount by density, its lower bars for a running mean, and its attacks. It is the one kept because it reads no tell in whom liars back, and its disputes
follow what objectors measured and not fixed discs. On fresh seeds the other held 88 of 126 cases.

## The vote

Every refusal is paid for from the slack over 95%, so this came first. The code is in [sketch/](scoring/sketch/).

| Option | Numbers | Kept |
|---|---|---|
| Rivals on circles around the claim, not a list of inhabited places | No attack 97.9 with the rest of the first sketch (the starting rule: 96-97). One table serves all claims, and a pass over 9,000 relays takes about 20 ms | yes |
| Circles at 1,000 and 3,000 km only | `move` 0 to 0.05 accepted, `blend` 0.36 to 0.51 | three circles |
| A witness's weight as the power 1, 2, 3 of its lead | No attack 96.9, 97.9, 98.1 | 2.5 |
| No cap on that lead until 2.0, not 1.2 | 97.9 to 98.3 | 2.5 |
| The witness's own line taken off | 97.6 to 97.9 | yes |
| Witnesses on home lines weigh less | No gain, and `edge` 17 to 22 accepted: liars have no lines | no |
| k witnesses at one point weigh k, k^0.7, k^0.5 | 97.8, 98.2, 98.5 | k^¾ |
| The floor 20% of the way to the median | 98.4, but `move` 1.0 accepted | no |
| The floor 10% lower | 0.3 fewer verified; where routes are 30% straighter, `move`'s worst run 3.2 to 1.3 accepted | 5% |
| A bar of 40, 33, 27% | 97.8, 98.2, 98.4; `edge-backed` 3.0, 4.1, 6.6 accepted | 40, then 30 |
| 3, 5, 8 rounds | `edge` 19.7, 14.4, 14.6 accepted | 5 |

The steeper discount by point is the one gain left on the table. It is a gain only because the check's liars share the points of the
honest. An operator who moves each claim by 0.1° would triple its weight.

The lower bars have a price that the check does not show: one liar with an escort of real machines is cheaper than under the starting rule
(12 colluders in Vienna, where it took 1,350).

What still fails with no attack, on real routes: lines over about 14 ms (0.6 points), and a few anchors that are 20-35 ms from their own
city (about 1 point). Both look exactly like a host 1,000 km away.

## Disputes

**Cones** ([dispute_cones.h](scoring/sketch/dispute_cones.h)) counted backers and objectors on the claim's side of each rival, and
contested a claim whose backers fitted in the 15%. No attack: 73-94. `light-blend`: 39-51. With 80 rivals some cone always has the size of a
flood, and some bad host always lies in it.

**Discs** let each objector say whom it accuses: everybody out to where its quarrels end. One objection is spread over the accused, so a story
that accuses a continent is worth little, and one over the budget nothing. The first run refused every flood, at 98 with no attack.
Everything after that came from a case that broke it.

| What broke | Numbers | Change |
|---|---|---|
| Europeans who claim America look like the honest of a flooded America | `light-blend` 73-78, `move` 72-91, `mute` 79-89 | Objections are explained by outcasts elsewhere: 98 in all three |
| Objectors voted in the clearing of a town, cleared the 20 real colluders, and those cleared the rest | `toehold` 63-77 accepted | Towns are cleared whole, by outsiders only: 0 |
| The Canaries had 22 liars and two honest relays | `flood-spain` 1.6 accepted | A flooded country is contested whole: 0 |
| A fixed cap of 30% objectors | `blend` 90-93 verified | The cap is 60%, or 40% in small places |
| Nine liars among 42 Icelanders, by chance | `move` 91 in one run | Two standard deviations of grace |
| Two badly routed providers counted as 100 liars elsewhere | `flood-brazil` 100 accepted in 2-3 of 20-25 `shifted` runs | Outcasts at one point count little: 0 of 20 |
| Long home lines and mistaken claims counted likewise | Floods 100 accepted in 8 of 9 runs with 30% home lines | An objector's own line is taken off, and those who outrun light are left out: 0 |
| The flood reported its honest neighbours as quick, or not at all | 100 accepted, at no cost | The majority is found by both ends' reports: 0 |
| Every honest Greek is a poor host, and so was not credible | A flood of Greece or Israel, 100 accepted in 3 of 6 runs | Poor hosts count half against a flood: 0 of 18 |
| A country that was cut off was contradicted by silence, and would lose its standing | Found by a test | It is `offline` |

The vouching flood is the lesson. The check's liars echo their honest partners, so no case showed it; the attack search found it within minutes.
The first two fixes were wrong as well. Letting *every* witness object made each slow neighbour a story, and accepted every flood. One
round at the usual bar left the honest, who vouch for each other, just above it.

History enters in one place. A *proven* relay has had a machine at its claim, and an operator with a machine there can answer from it
anyway. So the low bars, which hecklers can meet, apply only to unproven founders, and a network that launches in peace leaves them behind in three epochs.

One tell is read, and we know that it can be dropped. Objectors at a point that no believed relay claims count a third, since that is what a
bad provider looks like. A flood that avoids the honest relays' points meets a bar three times as high. Without the discount the worst
calm run fell from 95.8 to 94.4. The attack search prices floods with the tell dropped.

### Small places

Founders who claim every country alike put about 18 liars in each, and in half the countries they outnumber the honest.

| Option | `countries` | Cost |
|---|---|---|
| Nothing | 94/47 | |
| Under alarm, every group under 15 is refused | 94/44 | `blend` 98 to 95.8 |
| More backers needed for each contested country, up to 45 | 68-88/0-41 over the worlds, with `hub-countries` | 300 hecklers leave 63-70% verified |
| The same, up to 25 | 86/19 | `edge` 72 verified over four epochs: it hit rural America and Germany |
| Doubt small *countries*, not small towns | 89-91/0.3-1.8 | 300 hecklers leave 94% |

## Founders' `edge`: four attempts that failed

Liars who claim a point just over 1,000 km away pile up in the ring around each hub: Chicago had 142 liars and 118 honest relays in one run,
Stockholm 145 and 169, Halifax 25 and none. These are the limit's two cases, a against b and the empty place, and four attempts did not get round it.

| Option | `edge` accepted | Why it lost |
|---|---|---|
| Voices from a likelihood of witnesses in other towns ([judge_outside.h](scoring/sketch/judge_outside.h)) | 19 to 11; no attack 98.3 to 97.6 | It favours liars, who pose as well-connected hosts, over honest hosts, who often are not |
| Refuse small groups that are slow from the far side ([dispute_farside.h](scoring/sketch/dispute_farside.h)) | | A quarter of honest relays in groups under 25 are as slow from there |
| Guilt for backing a refuted relay ([judge_guilt.h](scoring/sketch/judge_guilt.h)) | 13.6 to 11.1; `edge-backed` 3.4 to 2.4 | It mends no case, the operator can drop the tell, and a real machine can use it to frame a witness |
| Refuse at 30% objectors everywhere, and all groups under 25 | 6.2, at 85 verified | `blend` 91 |

So the rule refuses the close splits, which costs more than 5% of the honest, and still accepts the lopsided ones. It misses on both sides.
`edge-backed` misses mostly for the empty places.

## Captures: why we first left them at first

In a capture the honest find a third of their neighbours slow. In the `shifted` world so does any provider with one bad route to a large
neighbour. The only difference in the check is that its hidden colluders share points with its real ones, and an operator can drop
that for free. The dissent sketch refused captures, and verified 26-55% with no attack. [captures.md](captures.md) has the later attempt, and
what replaced the doubt about small countries.

## Countries that lose their last witness

With churn, a remote country of two or three relays sooner or later has none, and its later newcomers have no witness. We built the
alternative ([refounding.patch](scoring/refounding.patch)): a newcomer that nobody can witness becomes an unproven founder after a wait.

| | Countries served after 60 epochs at 4% churn (a fresh launch: 98.5%) | 20 newcomers in Frankfurt who claim Kenya |
|---|---|---|
| As shipped | 91.0% | 0 accepted |
| Refounding | 95.4% | 20 accepted |

It would turn a weakness of the launch into a permanent one, for every country with no relay. A liar accepted is a person at risk, so the
countries are lost instead.

## A few founders who accuse a continent

The attack search found, after the rule was frozen, that 100 founders who claim the United States and stay silent toward its relays get it contested. A flood
of that country would give the same reports, and it just fits the budget. [compact-floods.patch](scoring/compact-floods.patch) keeps the low bars
for compact crowds only:

| Liars spread over the country | 50 | 100 | 200 |
|---|---|---|---|
| Honest verified, as shipped | 85.7 | 81.1 | 78.2 |
| With the patch | 99.2 | 87.5 | 81.0 |

It changed none of ten floods. But it only doubles the price, since the liars can still accuse the east coast alone, and it came after the
untouched seeds were spent. [hecklers.md](hecklers.md) has what replaced it.

## What we would try next

- The bars of step 3 are ramps that were chosen, and not fitted. A mixture model that fits the spread of liars over places in each epoch would replace most of them.
- A crowd of honest founders that happens to be 12-15% of the roster, with no neighbour to prove it, is contested by a handful of hecklers or
  scattered liars. With 100 hecklers that happened in 4 of 20 `shifted` worlds, and with 450 scattered liars in 1 of 20.
- A claim 900 km off is not false, so it can be verified and earn standing. A voice should need a tighter proof than a verdict.
