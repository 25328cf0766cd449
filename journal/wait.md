# Taking timers off the wait

99% of nodes served 2.1 s after the close, and 11.5 s with two reports, stallers and a dead leader. On 937 machines the median
was 3.4 to 7.0 s, against 1.5 s on 44, and nobody knew why.

## The roofline

Six one-way trips lie between the close and a member's seal: lists, proposal, two votes, openings and endorsements. A node
without a seat needs a seventh. At 60 ms each that is 0.42 s. A spoiled verdict adds two round trips for tags and parts, and
0.25 s of judging. A dead leader adds the time to tell it from a slow one, and one trip. The release took 8 trips at a member
and 3 more for each later hop of the seal, and sat out 2 s for any peer that did not answer.

## Each change by itself

`network_bench` now gives each node one core, and charges it what each step and job takes. [The switches](wait/switches.patch),
written for the commit before this entry's, turn changes off, and fork each variant from one state just before the close. All off stands for the old protocol.
Figures are seconds from close to seal, median and 99%, for 100 nodes and one seed. The machine
was busy, so differences under 0.2 s are noise. The lists were not yet pushed to subscribers.

| | No faults | `--two-reports --faults` |
|---|---|---|
| All off | 0.93, 1.68 | 4.75, 5.96 |
| All on | 0.72, 0.94 | 2.33, 3.39 |
| Without hedged requests | | 2.34, 3.94 |
| Without subscriptions | 0.72, 1.43 | 2.38, 3.44 |
| Without the leader's pushed outline | 0.92, 1.13 | 2.58, 3.65 |
| Without passing over silent leaders | | 2.88, 3.95 |
| Without judging during the vote | 0.69, 0.91 | 2.45, 3.39 |
| Without the tree for tags | | 2.53, 3.55 |
| Without asking lists' senders, and two peers, for late reports | | 2.44, 3.47 |
| Without putting off the next epoch | 0.72, 0.93 | 2.28, 3.22 |

The last two rows show no gain. These runs have no late reports, and the simulated core already puts steps before jobs. Both
changes rest on reasoning alone. With `--third-gone --wrong-clocks 0.2` it is 1.72, 2.00 with all off, and 1.25, 1.68 with all on.
The release's 60 s there came from slow clocks, whose members waited until 19 s before their own close. That ended when f+1
lists came to close the epoch: [wrong-clocks.md](wrong-clocks.md).

## Why the wait grew with the machines

| `--two-reports` | All off | Without the tree | All on |
|---|---|---|---|
| 44 nodes | 2.0, 2.4 | | 1.35, 1.57 |
| 300 nodes | 8.0, 9.5, in view 1 | 40.8, 41.8, in view 6 | 3.2 to 3.3, 4.2 to 4.3 |

Once any relay has signed two reports, every member whose pool differs asked the leader for 72 KB of tags, and then for the parts. That
grows with the number of nodes that hold seats, all on one line: at 300 nodes the busiest moved 56 MB, and a view timed out.
Hedged requests without the tree are far worse than neither, at 103 MB, so the two belong together. The runs on separate
machines had clients that signed twice, so this is the likely cause there. It is not proven: the simulation of 1,000 nodes did
not finish, and those runs kept no step times. Each node now logs them.

## Real processes

100 uneven nodes and 9,000 relays on 32 quiet cores, with an epoch of 60 s, one run each. Medians in ms for members, and then all nodes.

| | Lists | Proposal | Block | Final | Sealed | Served: median, 99% |
|---|---|---|---|---|---|---|
| No faults | 101 | 222 | 222 | 529 | 908 | 1.24, 1.32 s |
| `--two-reports --stall`, the leader and 5% killed | 196 | 848 | 2,038 | 2,954 | 3,569 | 3.89, **5.26 s** |
| `--silent-third --wrong-clocks 0.2` | 296 | 418 | 420 | 1,307 | 1,872 | 2.15, 3.24 s |

The third run failed the lab's check of accuracy, with 1.18% of false claims accepted. The others had 0.51 and 0.96%.

The second misses 5 s. Its 99% is the slowest node, which had no seat: such nodes had the block after up to 4.0 s and the verdict
after 5.0 s, while all nodes shared the cores. Members spent 1.2 s on tags and parts. In every run 0.2 to 0.3 s passes between a member's seal and its serving, which we did not profile.

## Against the release

The release 5063d5a (`--attack blend`) and 43feda8 (`--family spread`) took turns on 32 cores that ran nothing else, with the
command of [performance.md](../docs/performance.md#the-wait) and a deadline of 30 s. Figures are seconds from close to served, median and 99%.
With 100 nodes the 99% is the slowest that stayed up. Every run passed the lab's checks.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No faults, the release | 1.43, 2.58 | 1.27, 2.14 | 3.38, 5.03 |
| No faults, now | 1.15, 1.22 | 1.12, 1.20 | 1.38, 1.44 |
| `--two-reports --stall`, the leader and 5% killed for 8 s, the release | 5.20, 18.64 | 4.47, 9.89 | 9.10, 14.12 |
| The same, now | 3.37, 4.38 | 3.43, 4.35 | 4.08, 4.70 |
| The view that decided: the release, now | 1, 1 | 1, 2 | 3, 4 |
| The slowest killed node: the release, now | At most 18.64, 11.36 | 13.11, 10.73 | 14.72, 12.97 |

Other tenants of the host took cores in run 3: ours waited 582 s in all during the release's turn and 68 s during the other, against 2 to 16 s
before. So that pair overstates the gain. All three now meet 1.5 and 5 s, which the single run above did not, and none meets the goals of 0.8 and 2.5 s.
With faults, the median member had the proposal at 0.7 to 1.1 s, the decision at 1.8 to 2.7 s and the seal at 3.0 to 3.7 s.

In those six runs the nodes verified 96.95 to 97.21%, and accepted 0.96% four times, 0.88% and 0.73%: one more false claim would have broken 1%.
The release verified 97.76 to 98.01% and accepted none, under its own older attack. 18 nodes with 32 seats, at 1ae3ac8, gave:

| 9,000 relays: verified, accepted | On the nodes | In process |
|---|---|---|
| `spread`, seed 1 | 97.05%, 0.96% | 97.00%, 0.88% |
| `flood`, seed 1 | 95.58%, 0 | 95.69%, 0 |
| `flood`, seed 2 | 98.61%, 0 | 99.04%, 0 |

## Against the release, again

The release and 7651400 took turns in the same way, with a deadline of 60 s and no warm-up run. These are all the runs that were made.
Figures are seconds from close to served, median and 99%. All twelve passed the lab's checks.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No faults, the release | 1.25, 2.21 | 1.26, 2.39 | 1.54, 2.81 |
| No faults, 7651400 | 1.25, 1.30 | 1.31, 1.37 | 1.23, 1.28 |
| `--two-reports --stall`, the leader and 5% killed for 8 s, the release | 4.29, 11.21 | 8.95, 15.90 | 5.15, 13.09 |
| The same, 7651400 | 3.12, 4.36 | 3.58, 3.64 | 3.26, 4.28 |
| The view that decided: the release, 7651400 | 1, 1 | 2, 2 | 1, 1 |
| The slowest killed node: the release, 7651400 | 15.04, 11.04 | 16.45, 10.62 | 16.49, 10.40 |
| Verified and accepted by 7651400 without faults, % | 96.95, 0.96 | 97.03, 0.96 | 97.05, 0.59 |
| The same with faults | 96.91, 0.51 | 96.97, 0.66 | 96.82, 0.88 |
| Seconds that our cores waited for the host: the release, 7651400 | 20, 10 | 4, 1 | 7, 3 |

Every run of 7651400 meets 1.5 and 5 s, and none the goals of 0.8 and 2.5 s. Without faults the median is no better than the release's: the gain is
in the slowest nodes. There the median member has the seal at 0.8 to 0.9 s and serves it 0.41 to 0.44 s later, a third of the wait, which is still not profiled.
With faults the slowest node has no seat, and in runs 1 and 3 such nodes had the block after up to 3.6 s.
The release verified 97.71 to 97.95% and accepted none, under its own older attack.

### A third gone, and slow disks

These are of 7651400 alone, in which `--stalling-third` was called `--silent-third`. The limits at 99% are 20 s and 15 s, and every epoch meets them.
The slow disks ran four epochs of 48 s without colluders, since [the old stall](slow-disks.md#commits-that-read) began in the second.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| f seats stall, and a fifth of the clocks are wrong | 3.05, 3.99, in view 1 | 1.81, 3.06 | 1.84, 2.37 |
| Verified and accepted, % | 96.95, 0.96 | 96.92, 0.88 | 96.36, 0.88 |
| `--disk-iops 20`, epoch 1 | 5.00, 5.32 | 4.16, 4.80 | 4.11, 4.76 |
| Epoch 2 | 4.71, 5.02 | 4.17, 4.33 | 4.11, 4.32 |
| Epoch 3 | 4.58, 4.78 | 4.66, 4.88 | 4.83, 5.05 |
| Epoch 4 | 4.25, 4.50 | 4.71, 4.93 | 4.19, 4.35 |
| Verified in epoch 1, % | 98.17 | **89.82** | 98.15 |
| Verified in epochs 2 to 4, % | 98.13 to 98.28 | 98.11 to 98.26 | 98.05 to 98.12 |
| The slowest answer for `latest` | 0.087 | 0.096 | 0.120 |
| Seconds that our cores waited for the host | 83 | 10 | 4 |

All six passed the lab's checks, but those on slow disks ran with `--least-verified 0`, and **run 2 missed the promised 95% in its first epoch**.
It saved all 9,000 reports, in view 0, and verified about 750 fewer honest relays than the other epochs. We do not know why, and its logs were not kept.
One guess is that a large node lost probes while it started on a slow disk: the first node alone hosts 1,061 relays. No epoch on slow disks accepted any of its 22 false claims.
Four more first epochs, on a busy machine, verified 98.2 to 98.6%. In each, large nodes warned that they had left up to 72% of their partners unasked, since a 48 s epoch is too short for them.
So this row runs close to starvation, but we did not see the miss again.

A client asked that node, which was always seated, for `/v1/epochs/latest` ten times a second, about 2,000 times a run. The median answer took 1 to 2 ms,
and the slowest far less than one sync of 0.45 s. It got 503 only in the first half second after all nodes were up, 4 to 6 times a run,
as a node answers until it has caught up. Then it got 404 until epoch 1 was complete, and 200 from then on.

## Options not built

| Option | Why not |
|---|---|
| Pools converge on the report with the lowest hash | It would beat the lab's flag and no real colluder, who releases the second report at the last moment. |
| Push the decision and the seal on every link | A node with 576 links would send 18 MB. |
| Nodes without a seat judge during the vote | They cannot tell a real proposal from one that a colluder names, and would spend their processor on it. It is the next gain. |
| Tags of 4 bytes | A leader could grind a collision, and have honest peers blamed. |
| Nullify at once when there is no link to the leader | A member that lacks those links for good could never vote to finalize. That wait grows with the view. |

A colluder that lists and then does not propose still costs 2.3 s, and one that hides its block 4 s.

## Version 3 against 0.3.0

12eaaee and bacd36bc ran in turn on 32 quiet cores, with 9,000 relays on 100 nodes and the commands of [performance.md](../docs/performance.md#the-wait). These are the waits at 99%, in seconds.

| | 0.3.0 | Version 3 |
|---|---|---|
| No faults | 1.23, 1.32, 1.34 | **2.51, 2.83, 2.27** |
| Two reports, silent seats and kills | 4.08, 4.18, 3.81 | 3.21, 3.31, 3.23 |

With no faults the slowest node waits twice as long, and the median 1.5 s for 1.2. A whole run takes 15% more CPU. The second row was [not really spoiled](block-transfer.md#on-real-sockets) under version 3.

A profile showed the cause. Early judging began only once no report had come for 2 s, which in an epoch of 60 s is about 2 s before the close. Rule 3 takes over 0.5 s, so 100 nodes on 32 cores were still judging during the vote.
Nodes now begin as soon as the reports that they expect are in. That was not timed on a quiet machine here.
The extra CPU is probably the founders' first tickets: every node checks 9,000 more signatures, once in a network's life.

## Version 3 against 0.3.0

A model timed 12eaaee and 74257889 in turn, with the manual's two commands, on a machine that ran nothing else. Its host was contended in the first round. Times are of the slowest node that stayed up.

| | 0.3.0 | Version 3 |
|---|---|---|
| No faults | 1.37, 1.27, 1.42 s | 2.46, 1.31, 1.38 s |
| Two reports, silent seats and kills | 9.38, 3.54, 4.09 s | 6.13, 4.82, 5.20 s |

So with faults version 3 is over a second slower. Every node then judges after the close, on shared cores, and its rule costs more. Nobody has checked whether that explains all of it.
