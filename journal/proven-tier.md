# How many relays can be proven

A model that had not written [the rule](rule-3.md) studied its proven tier, and tried to break its two theorems.

## The problem

The draft proved 1.2% of the honest, and the aim was half. It also proved up to 0.3% of false claims, and 3.4% of those with six hosts each, where 0.2% was the most allowed.

## What the 15% bound permits

**Half is impossible.** Take an honest relay, and a far place that at most 15% of the roster can rule out by their times.
In a second world those witnesses collude, and the relay sits at that place and pads its answers to all others. The reports are the same, so no sound rule proves the relay.
Nor does induction help: a proven witness is where it says, but may still be one of those colluders.

We timed all 9,000 witnesses against 400 relays in each of 16 calm worlds, on seeds from 3100000. Ten were kind and six wild.

| If so many of the roster may collude | 5% | 10% | **15%** | 21% | 25% |
|---|---|---|---|---|---|
| % of relays that can be proven against any one host | 49 | 33 | **20** | 10 | 4.5 |
| The same against any number of hosts | 48 | 24 | **11** | 3.0 | 0.8 |

Single worlds gave 10 to 46 in the first row. Witnesses beyond 1,000 km were left out. They cannot rule out a host in their own direction, but can rule out others, so that row is a little low.


A sample proves far fewer than all pairs do. These shares were calculated from the same times, for one host, odds of 1 in 2,000, and a fixed number of jurors from the nearest 40%.

| Jurors | 17 | 34 | 60 | 100 | 408 |
|---|---|---|---|---|---|
| % proven | 0.9 | 3.0 | 5.0 | 7.0 | 12.6 |

The last column is twelve epochs pooled. That is unsound against movers: only this epoch's partners can show a move, so a proof must rest on them.

## The options

Each was played by `arena --rules 3 --first-seed 3100000`, with the anchors' routes. The attacks are the first two of [those that beat the third draft](rough-worlds.md#what-still-beat-the-third-draft), on six and three seeds.
Figures are the % of the honest who are proven, and after the slash the % of false claims in the worst case.

| | `flood`, 12 seeds | Ringed movers | The same with six lucky hosts |
|---|---|---|---|
| The draft: 16 sectors, and a Poisson tail at 1 in 100, so 23 jurors | 0.6 | 3.3 / 0.28 | 5.2 / 3.40 |
| 72 sectors, and the exact tail at 1 in 2,000, so 25 jurors | 0.3 | 2.1 / 0 | 3.5 / 1.70 |
| **No sectors,** and the same 25 | 0.1 | 1.2 / 0 | 2.3 / 0 |

We chose the last. A juror now counts only if its time rules out every far place at once. That holds against any number of hosts, and takes three lines.
It proves the fewest, but a tier whose whole point is certainty should not have a known way in.

The finished rule proves 0.4% of the honest in the usual families, on three seeds, and no false claim. On nine seeds of each attack, none was proven from six hosts.
**But the ringed movers reached 0.28% in their worst case, which misses the 0.2%.** That is about one liar of 350 in one epoch, and within the theorem.
Any odds allow that in some case, so only a tier with no chance in it could promise none.

By calculation, finer sectors alone raise the share from 1.1% to 1.4, and each further juror in the threshold costs about a quarter of it.
The exact tail shows that the draft's 23 were really odds of 1 in 390.

Not built:

- **The same number of jurors for all,** and a jury for every relay. The second table has 3.0% for that, where today's uneven juries of central relays give 0.8. It needs another schedule, and more partners.
- **Keeping the jurors who confirmed,** and timing them again. All times are then fresh, so it is sound against movers. Two epochs' jurors would give about 5% against one host, and under 3% against several.
- **Counting all partners in a small network.** Under about 300 relays, a relay's partners can be more than 15% of the roster, which would be a proof with no chance in it.

The code of the sectors and of these calculations is in [proven-tier/](proven-tier/).

## The theorems as they now stand

Assume that at most 15% of the roster collude or are over 15 km from their claims, and that the roster is fixed before the beacon is known.

**Proven.** Take a relay whose hosts are all over 1,000 km from its claim, and never beat the model's fastest curve toward an honest juror. In each epoch, the chance that the beacon lets it be proven is at most 1 in 2,000.

A juror that is d km from the claim confirms it only with a time under the curve's for 985 − d km, less the 1.7% that a report's rounding can take off. So no honest juror confirms this relay, and it needs the threshold's number of colluders among its jurors.
Each of its own picks is a colluder with a chance of at most C / P, for C colluders and a pool of P. Each pick of each colluder is this relay with a chance of at most 1 / P. The rule adds up those independent trials exactly.

**Rejected.** In each epoch, a claim within 100 km of the truth is `contradicted` with a chance of at most 1 in 10,000. The threshold is eight strangers, as in the draft, whose bound was five times too loose.

## Attempts to break them

| The sentence | The attempt | Result |
|---|---|---|
| No honest juror confirms a far host | Hosts all round five claims, at 1,001 km and exactly on the curve | It holds. From 950 km some pass, so the test has teeth. |
| The count of colluders is bounded | All of them in the liar's pool, for 6,000 tries | It holds. |
| The same | Rare address families, full witnesses, repeated picks, silence, by reasoning | It holds. Each only removes jurors, and the threshold does not fall. |
| "The chance" | A mover reads the schedule, and leaves only in a lucky hour | **The draft's wording was too strong.** The odds bound its chances, and not the share of lies that are proven, which can be all. 1,350 colluders get one such hour between them in about every two. |
| "One host" | Six hosts around the claim | **It broke the draft's tier,** though not its theorem. Mended. |
| "Never beat the curve" | Hosts that save a third of their routes' excess | None was proven in three cases. But the curve is a 2nd percentile, so this is a real assumption. |
| "All over 1,000 km" | One address at the claim, and the other far away, by reasoning | Outside the theorem. The tier says that one of its hosts is near, and nothing of the rest. |
| "Or are over 15 km from their claims" | Wild worlds, where a tenth of the honest name the next town | **The assumption fails there** once 15% also collude. Such a juror can be 80 km nearer to the host, so what is proven is about 1,070 km. |
| No honest relay is rejected | Every colluder says that everybody beat light | It holds as stated. At 9,000 relays that still allows one honest relay in about every two hours. |
