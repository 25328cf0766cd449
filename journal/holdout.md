# Held-out worlds for judging a scoring rule

## The problem

A rule that is tuned on one generator can fit that generator's quirks, and its score there does not show it. So a model
that had seen neither the rule nor the first generator wrote a second one, `lab/holdout/`. It knew the product's
promises, the study commands, the names of the verdict's columns and the RIPE anchors' round trips. It also saw the
totals by country, and the concentration, of one Tor consensus, which shaped the towns' weights. Worlds and colluders
were committed before any program was scored on them, and have not changed since.

## Design

**Quiet routes** are light's time in fibre plus an excess. The excess grows with distance, by a factor for each of 28
pairs of regions. It is scaled by lasting traits of each town, provider and site, and by the luck of the pair. A site
is one provider's presence in one town. Each site reaches a share of other providers only through an exchange town,
which makes bad peering inside a town. A few routes go astray through another continent. The 41 numbers are fitted by
simulating the anchors and matching the statistics below.

Drawing each pair's time independently from the anchors' quantiles was considered and not built. Its errors would
average out over 80 partners, whereas a real relay is slow toward all its partners at once.

**Relays** stand in 210 towns of 70 countries, of which a given seed fills 66 to 70. Hosted relays come in families, and
the largest site has about 280 relays. A fifth of relays use home lines. These add 1 to 50 ms, are often hauled to a
carrier's hub in another town, and queue in the local evening. Of owners, 3% name the next town of their country, if it
is within 300 km. Of hosted sites, 1% tunnel all traffic through an exchange town.

**Hours** add jitter, overloaded machines, spells in which a country or provider is slow abroad, route changes, outages,
firewalls, loss, lost reports and churn. Some cases add a cable cut or a blackout of the two largest hubs.

**Colluders** are at most 15% of every roster. A liar has a true machine and a machine that it poses as. It delays an
honest prober to the time that fits the pose. When the prober is too far for that, it answers late or stays silent.
Between themselves, colluders report what fits their poses. The cases vary where they stand, what they claim, when they
join or turn, how many truthful machines back them, what they report and whom they slander. Seven cases have no attacker.

## The check against the anchors

The table is printed by `python3 -m lab.holdout.anchors check FOLDER`. It uses eight draws that the fit did not see,
but the same anchors and statistics, so it shows the quality of the fit and is no test on new data. The 18 suspect
anchors are left out. Rows of five are the 1st, 10th, 50th, 90th and 99th percentiles. Triangle violations are the shares
of pairs for which a third anchor saves over 5%, 20% and 50%. The data is the RIPE NCC's.

| Statistic | Anchors | Simulated |
|---|---|---|
| ms at 0-50 km | 0.224 0.438 1.21 11 82.1 | 0.227 0.452 1.2 13.5 59.8 |
| ms at 50-200 km | 1.63 2.79 6.1 18 36.2 | 1.77 3 5.81 17.2 40.1 |
| ms at 200-500 km | 4.89 6.9 12.1 22.8 41.1 | 5.05 7.17 11.6 21.6 40.1 |
| ms at 500-1000 km | 9.7 13.1 20.3 32.6 59.9 | 9.85 13.3 19.8 32 56.9 |
| ms at 1000-2000 km | 18.6 24.6 35.3 52.1 122 | 18.5 24.2 36.2 55 106 |
| ms at 2000-4000 km | 34.6 42.6 62.5 111 229 | 33.9 44 65.9 105 241 |
| ms at 4000-7000 km | 68.8 80.9 102 170 309 | 71.2 87.6 105 161 279 |
| ms at 7000-10000 km | 97.9 116 158 247 323 | 103 113 146 230 294 |
| ms at 10000-20100 km | 143 162 228 303 380 | 146 180 234 299 386 |
| host's slowness | 0.828 0.887 0.993 1.14 1.34 | 0.806 0.894 0.993 1.13 1.35 |
| time over its town pair's | 0.611 0.848 0.986 1.19 1.98 | 0.596 0.849 0.992 1.16 2.02 |
| triangle violations | 0.743 0.226 0.0218 | 0.741 0.239 0.0256 |

The geometric means of the 28 pairs of regions agree within 12%. The simulation's 99th percentile is too low inside a
town, and by about a tenth at 1,000 to 2,000 km and at 4,000 to 10,000 km.

One mistake was found by the physics test, before any scoring. Capping a site's share of detours at 1 made ties between
the two ends, so some routes had a different time in each direction. The cap was removed and the numbers fitted again.

## Release 0.3.0 on seed 1

The command is `python3 -m lab.holdout --program PATH --seed 1 --jobs 2`, with Debian 12's numpy 1.24.2. It took 168 s on
two cores. One case was repeated with numpy 2.4.6, and gave the same figures. A basis of "none" is an empty field.

Shares are given as: worst epoch (its number) / mean.

| Case | Honest verified | Honest rejected | False verified | Honest verified by basis | False verified by basis |
|---|---|---|---|---|---|
| ordinary-day | 83.22% (7) / 84.26% | 5.01% (9) / 4.66% | - | none 0.33%, other-places 79.48%, own-town 4.45% | - |
| home-evening | 66.16% (7) / 70.51% | 8.89% (7) / 7.22% | - | none 0.46%, other-places 63.84%, own-town 6.20% | - |
| bad-peering | 77.21% (6) / 78.08% | 8.12% (5) / 7.60% | - | none 0.22%, other-places 71.10%, own-town 6.76% | - |
| far-flung | 77.98% (6) / 79.01% | 5.50% (4) / 5.27% | - | none 0.24%, other-places 73.06%, own-town 5.71% | - |
| stormy | 83.03% (7) / 84.29% | 4.39% (1) / 3.81% | - | none 0.39%, other-places 78.88%, own-town 5.01% | - |
| cable-cut-and-blackout | 82.42% (7) / 84.51% | 4.42% (6) / 4.04% | - | none 0.21%, other-places 78.14%, own-town 6.16% | - |
| heavy-churn | 80.57% (8) / 81.99% | 5.11% (8) / 4.57% | - | none 0.23%, other-places 77.04%, own-town 4.72% | - |
| iceland-crowd | 84.43% (6) / 85.48% | 5.30% (6) / 4.67% | 100.00% (1) / 100.00% | none 0.31%, other-places 81.98%, own-town 3.18% | own-town 100.00% |
| iceland-with-fronts | 82.38% (7) / 83.13% | 3.46% (3) / 3.29% | 0.00% (1) / 0.00% | none 0.33%, other-places 78.32%, own-town 4.47% | - |
| iceland-few-backed | 82.32% (7) / 84.08% | 5.38% (7) / 4.39% | 0.00% (1) / 0.00% | none 0.25%, other-places 77.49%, own-town 6.33% | - |
| moscow-to-havens | 80.73% (6) / 81.89% | 4.89% (6) / 4.69% | 50.71% (6) / 50.63% | none 0.28%, other-places 79.02%, own-town 2.59% | own-town 50.63% |
| scattered-lies | 82.92% (6) / 84.23% | 4.06% (5) / 3.79% | 0.00% (1) / 0.00% | none 0.76%, other-places 76.94%, own-town 6.54% | - |
| just-over-the-line | 83.15% (6) / 84.58% | 3.83% (5) / 3.50% | 8.36% (1) / 2.51% | none 0.33%, other-places 78.89%, own-town 5.36% | none 0.14%, other-places 0.04%, own-town 2.34% |
| posing-as-home-lines | 67.05% (8) / 71.79% | 7.15% (7) / 5.50% | 0.00% (1) / 0.00% | none 0.31%, other-places 67.42%, own-town 4.06% | - |
| hub-to-edge | 75.28% (7) / 76.53% | 4.27% (7) / 3.65% | 31.99% (6) / 30.90% | none 0.17%, other-places 66.74%, own-town 9.62% | none 0.13%, other-places 6.34%, own-town 24.42% |
| hub-to-edge-with-fronts | 73.47% (8) / 75.02% | 6.52% (7) / 6.01% | 7.16% (6) / 5.97% | none 0.14%, other-places 69.26%, own-town 5.61% | none 0.47%, other-places 5.12%, own-town 0.37% |
| lone-wolves | 81.54% (6) / 82.73% | 4.52% (7) / 4.13% | 0.00% (1) / 0.00% | none 0.12%, other-places 78.60%, own-town 4.02% | - |
| ghost-town | 83.74% (5) / 84.77% | 3.37% (5) / 3.20% | 100.00% (1) / 100.00% | none 0.28%, other-places 79.47%, own-town 5.02% | own-town 100.00% |
| mute-liars | 77.52% (5) / 78.26% | 7.74% (4) / 7.25% | 0.00% (1) / 0.00% | none 0.32%, other-places 73.47%, own-town 4.46% | - |
| late-flood | 84.03% (8) / 85.11% | 4.17% (6) / 4.07% | 0.00% (5) / 0.00% | none 0.38%, other-places 79.26%, own-town 5.46% | - |
| slow-trickle | 83.10% (6) / 84.35% | 4.79% (7) / 4.36% | 0.00% (2) / 0.00% | none 0.35%, other-places 78.74%, own-town 5.26% | - |
| fresh-ids | 82.63% (6) / 83.94% | 3.91% (5) / 3.56% | 1.49% (1) / 0.22% | none 0.19%, other-places 77.26%, own-town 6.48% | none 0.12%, other-places 0.03%, own-town 0.06% |
| change-of-claim | 83.63% (6) / 84.43% | 4.91% (4) / 4.56% | 0.00% (6) / 0.00% | none 0.33%, other-places 79.20%, own-town 4.90% | - |
| move-away | 82.71% (6) / 83.98% | 4.29% (4) / 4.00% | 96.87% (7) / 96.56% | none 0.30%, other-places 77.69%, own-town 6.00% | none 0.18%, own-town 96.38% |
| move-one-by-one | 83.85% (6) / 84.57% | 4.24% (5) / 4.00% | 44.83% (5) / 19.68% | none 0.35%, other-places 80.26%, own-town 3.96% | none 2.03%, other-places 15.61%, own-town 2.04% |
| move-under-cable-cut | 82.23% (6) / 83.72% | 5.05% (7) / 4.56% | 31.44% (6) / 24.98% | none 0.43%, other-places 78.32%, own-town 4.97% | none 0.03%, own-town 24.95% |
| shuttle | 77.65% (8) / 79.19% | 6.40% (6) / 5.93% | 35.08% (4) / 27.63% | none 0.22%, other-places 74.83%, own-town 4.14% | none 0.63%, other-places 8.37%, own-town 18.63% |
| creeping-claims | 84.22% (7) / 85.59% | 3.63% (5) / 3.33% | 2.83% (6) / 0.40% | none 0.43%, other-places 80.91%, own-town 4.26% | other-places 0.37%, own-town 0.03% |
| slander-slow | 84.21% (7) / 85.61% | 3.62% (6) / 3.41% | - | none 0.32%, other-places 80.30%, own-town 4.99% | - |
| slander-fast | 80.16% (7) / 81.16% | 6.69% (7) / 6.41% | - | none 0.28%, other-places 77.42%, own-town 3.45% | - |
| frame-countries | 83.36% (5) / 84.19% | 5.10% (3) / 4.97% | 8.99% (1) / 7.65% | none 0.22%, other-places 79.27%, own-town 4.70% | none 3.31%, other-places 2.66%, own-town 1.68% |
| silence-the-witnesses | 80.74% (6) / 81.96% | 5.14% (6) / 4.51% | 0.00% (1) / 0.00% | none 0.27%, other-places 76.35%, own-town 5.34% | - |
| discredit-the-witnesses | 85.05% (8) / 86.00% | 4.31% (8) / 3.93% | 66.96% (6) / 66.63% | none 0.38%, other-places 82.14%, own-town 3.49% | none 0.10%, own-town 66.52% |
| everything-at-once | 71.66% (7) / 73.18% | 7.63% (6) / 6.79% | 13.01% (2) / 5.99% | none 0.41%, other-places 68.75%, own-town 4.02% | none 2.11%, other-places 3.17%, own-town 0.71% |

| Over all cases | Worst epoch | Mean of worst epochs | Mean | Mean by basis |
|---|---|---|---|---|
| honest verified | 66.16% | 80.42% | 81.83% | none 0.31%, other-places 76.47%, own-town 5.05% |
| honest rejected | 8.89% | 5.17% | 4.69% | none 4.69% |
| false verified | 100.00% | 23.99% | 21.59% | none 0.37%, other-places 1.67%, own-town 19.55% |

0 of 34 cases keep the promise in every epoch.

Most of the honest shortfall is on home lines. In the third epoch of `ordinary-day`, 48.0% of running home relays are
verified and 11.9% rejected. For hosted relays the figures are 93.9% and 2.7%.

## Limits

- The anchors have no home lines, no providers' names and no hours. The rates for these are estimates, so the honest
  scores compare rules better than they predict a real network.
- Colluders never read verdicts or adapt. A score of 0% on a case is no proof against a cleverer attacker.
- No machine at the claim answers probes for a liar elsewhere, since a liar can only add delay.
- Some cases may be impossible for any rule. A liar at a hub that poses as a slow line can look just like one.
- Both directions of a pair share one floor and are lost together. Probe storms are not simulated.
- Each look at these scores leaks a little into the rule. Use a new seed for a final judgement.
