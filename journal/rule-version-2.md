# Shipping rule version 2

Version 1 was released, so its epochs must recompute and its nodes must work beside new ones until the switch.

| Question | Choice | What lost |
|---|---|---|
| Where version 1 lives | `src/past/rule1`, a copy of what has changed. It shares the schedule, the map and the estimates. | Switches in today's rule, which every reader would have to follow for ever. |
| Sealed things outside the judging | Members of `Rules`, whose defaults are today's | Tests of `state.rules` in `outcome.cc`. The simulator's stand-in rules would then have run the old ways. |
| How a genesis names its rules | Its format byte, 2 or 3 | A trailing field, which the release refuses with no useful message. A notice of one epoch, which leaves three epochs on the old rule. |

## Both builds in one network

`campaign.py --only liars-upgrade --released DIR` ran 12 nodes and 240 relays, 15% of them lying, with clients that record everything. The release founded the network. Half of the nodes took the new build,
and met an even partition and kills. The rest followed, but for one that stayed until after the switch, stopped voting, and caught up once upgraded. The release's `fetch` worked before and after.
It ran without controls, so accuracy was held only to the plan's wide bounds.

| Build | Result |
|---|---|
| 566bef5, before the changes to links, votes and judging | No violation in 21 epochs |
| fb91cbf, with them, on a busy machine | No violation |

## What the fixes cost

9,000 relays on 100 nodes, one epoch of `--family spread`, on an idle machine of 32 cores. The builds took turns, three times each.

| | b1e7676 | e87f87e |
|---|---|---|
| Close to served, median | 1.25, 1.29, 1.49 s | 1.25, 1.32, 1.47 s |
| A node's CPU an epoch, median | 8.1, 8.3, 8.7 s | 8.3, 8.4, 8.4 s |
| The whole machine's CPU, with start-up | 1,793 to 1,900 s | 2,037 to 2,138 s |
| Verified | 96.4 to 97.0% | 96.2 to 96.3% |
| Accepted | 0.29 to 0.96% | 0.22% |

Most of the machine's 13% more is spent once, at start-up, where each node now checks all 9,000 founders' keys. In one later pair of runs under `perf`, on a busy machine,
libsodium took 145 s in the first 20 s against 4 s, and about as much as before from then on. Our own code took about 30 s more, most of it around the close. Traffic was lower.
Four nodes with 40 addresses each held 45 links while they started, and then one for each pair.

On disks of 20 IOPS, with 0af6ee2, the median wait was 4.77 s against 4.52, inside the release's range, for 10% more CPU. It verified 95.9 to 96.7% and accepted 0.15 to 0.22%, against 96.9 to 97.1 and 0.96 to 1.03.
