# Checking the promises from outside

The simulator runs the protocol, but not its sockets, store, threads or HTTP, and it judges with the node's own code.
The history check was written by a model that had written none of that, to see only what a client sees.

## A client from the formats page alone

`examples/verify.py` came first, from `docs/formats.md`, before any source was read. It verified a live bundle at its
first run, and then handovers, updates and receipts unchanged. No byte on the page was wrong. These were missing, and are
there now:

| Gap | What a second client would do |
|---|---|
| No bound on the unpacked verdict | Guess. We guessed 16 MiB; it is 32. |
| Which Ed25519 signatures are valid | Disagree with the nodes about a crafted one |
| A missing handover, an unknown `base`, and where the next page starts | Guess |
| Whether a receipt's seal must be complete or unexpired, and which checkpoint it needs | Refuse the receipts of an incomplete epoch |
| `fffe` read as bytes is 65,279 | Write the wrong value for no answer |
| The tree's padding, the parts' slots, the counts in `other_parts`, `Dealing` and `Opening` | Be unable to check a block |
| `refresh_interval_seconds`, the order of ids and of address bytes, where checkpoints and receipts come from | Guess |

One gap was in the node. A report needs an entry for each scheduled partner, but no route served the open epoch's state
or schedule, so `driftway-lab sign-reports` recomputes the whole epoch before. The state is served now.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Whose reports do clients send? | Relays that `prepare` takes out of the nodes' files | Hosted relays, whose own reports would be twins of the clients', so that no fate could be demanded |
| How do recorders on many machines know each other's reports? | One script, and signatures that are deterministic | A channel between them, which a partition would cut |
| What is 30 s in an epoch of 16 s? | 30 intervals between announcements: 1.2 s | 133 ms, less than one round trip across the lab's world. The `cutoff` role covers it, and 54% of those are saved. |
| How long does a fault excuse a node? | Until it shows an epoch that closed afterwards | The promised two minutes, which would excuse the whole campaign |
| How do colluders get exactly f seats? | Every relay has a seat | A draw, which gives f in few terms |
| Reordering without netem or a packet queue | nftables copies a packet to a tun device, which returns it 20 ms later | Loss alone, which reorders only TCP |

## Every run

All used seed 1, on a machine with a load of 100 to 790 on 32 cores. Beacons are fresh each time.

| Run | Node | Result |
|---|---|---|
| Two clusters without faults | ddd7b29 or just before | No violation. `third` had no colluders: `--attack none` makes none. |
| Six loopback machines through `plan`, `machine` and `merge`, no faults | The same | 63.3% falling to 59.9% verified, against a guessed bound of 60%: a violation. The lab's own check failed too. Probes were 130 ms late at the 99th percentile; we suspect the slow line, but did not show it. |
| Two campaigns | The same | Ended at the first fault by errors of ours: `none` and `light-blend` gave too few colluding nodes. |
| First whole campaign, 12 clusters, 9 minutes | The same | 32 violations in 6 clusters: A to D below. None of anything else. |
| Eight `liars` clusters without faults | e55ef18 | See A. |
| Both `clocks` clusters, with the new clock library | e55ef18 | No violation |
| Second whole campaign, 16 clusters, 11 minutes | 68b17c9 | One violation: E below. |
| Third whole campaign, 16 clusters, 10 minutes, with the reviewed checks; run once | 19ae3f0 | 15 violations in 8 clusters: F below. None in `third`. |
| Fourth whole campaign, 16 clusters, 10 minutes, after what was then the last change to the node | 40acfc5 | No violation |
| Fifth whole campaign, 18 clusters with `power_cuts`, 14 minutes; run once | cdf095a | 25 violations in 7 clusters: H and I below. None in `third`. |
| Sixth campaign, spoilt by our errors | 99374c0 | Four clusters ended at their first partition. No violation in the other 14. |
| Seventh whole campaign, 18 clusters, 16 minutes; run once | 1b02084 | 5 violations: J below. None of a promise. |

## What failed, and what was replaced

**A. Accuracy fell after faults** (17 violations, `liars-crashes` and `liars-bad_disks`). Epoch 1 verified 78% and 82%,
and later whole epochs about 72%. The other clusters had 72% from the start. Of eight clusters with no fault, seven
supported 143 claims from epoch 1, and one went 164, 162, 162, 162, 143 and stayed there. So in a network of 240 relays,
about 40 founders become `contested` within a few epochs, faults or not, and stay so. That is a finding about the rule.

- Before: within 5 points of verified and 10 of accepted of the same cluster's whole epochs before its first fault.
- After: the same tolerances, against the median of fault-free controls of the same seed in the same epoch, or the
  nearest whole one. `liars` has three controls and `third` one. Epochs before the first fault meet only the plan's bounds.
- The first campaign's `liars-crashes` passes the new check. Two controls that both stay high would fail it wrongly.

**B. Wrong clocks gave empty epochs** (7 violations). libfaketime moves the process's clock but not the kernel's packet
stamps, so nodes dropped 80% of their samples. No real machine is like that.

- Before: libfaketime. After: `clock_shift.c`, which moves both. Offsets, times and checks are the same.

**C. Slow nodes' own reports were refused** (6 violations). Clocks were off by up to 2 s each way, and reports left until
2 s before the close. The check and the scenario were left alone, and the node now keeps 5 s in an epoch of 16 s. The
rerun with B's library passed before that change, so the case was marginal, and we cannot show that it was needed.

**D. A wait that could not end** (2 violations, `third-lost_disks` and `third-bad_disks`). A stalling colluder withholds
its own nonce, so it never leaves quarantine.

- Before: after each fault, wait until every node votes. After: where colluders stall, until every honest node does.
  What those colluders serve is checked as before.

**E. An epoch that opened under a wrong clock was badly probed** (1 violation). All clocks were 60 s fast when it
opened, so nodes planned 3 s of probing. The clocks stepped back, the close was a minute away, and nobody planned again:
30% of the pairs were not asked, and 63.0% were verified against a least of 64.1%. The earlier rerun passed because its
step fell at another point of the epoch. For the same reason, a single node whose clock is corrected by minutes misses
that epoch's cutoff. 8298b98 plans again when the wall clock moves against the steady one.

That was not this violation's cause. In the record, the reports were signed 6 s before the clocks stepped back. The epoch
was of half length, and C's longer slack had left it a window of 2.6 s. 5685c7d restores 6 s there. The third campaign had
started before that commit, so its clean `third-clocks` shows only that the failure does not always occur.

**F. One epoch was starved in eight clusters at once** (15 violations). All are in the epoch that closed at one and
the same second, as other work took the machine's load from 319 to 594. The three `liars` controls, which have no
fault, are among them. Six clusters sealed that epoch as incomplete, and two verified over 8 points fewer.

| Cluster | Measurements "not asked" in that epoch | In the epochs before and after |
|---|---|---|
| The `liars` controls | 48%, 24% and 45% | 2% |
| The `third` control, with half the relays | 10% | 4% |

A node does not count questions that were in flight while it stalled for 250 ms, and skips those that are that late
([probes.md](../docs/probes.md)). That fits, and we did not show it directly. Five of the violations come from the check
that the review restored, and they alone fail two of the clusters. No check was changed afterwards.

The fourth campaign was due after what was then the last change to the node: commit 40acfc5, the same seed and checks, beside
one cluster of 9,000 relays. It had no violation. That does not show that F is gone, since nothing in the node was changed for
it: a machine that starves every node at once still costs an epoch.

## A model's review of the replacements

A language model that wrote none of the above read the diffs and the old records. It made its changes before the third campaign.

| | Was the old check wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| A | Yes, in one respect. A record with no fault falls from 83% to 72% verified, as `contested` grows from 6 relays to 40. | **No.** It passed a decline that the controls share, and a fall of 15 points in a run that starts 10 above them. It also dropped the run's own bound on accepted claims and the demand for a calm epoch, though neither had been shown wrong. | Both checks apply. The old one excuses only relays that were verified before the faults and are now `contested`. Five old records pass it, the two that failed A among them. A test shows that it catches a shared decline. |
| B | Yes. With the clock 2 s fast, a packet's stamp is 2.000 s behind it under libfaketime, and 0.000 s under `clock_shift.c`. | Yes. The offsets, times, checks, and the guard that the clocks moved are the same. Steps now land at once. | Unchanged. The library shifts a stamp as it is read, so no packet is stamped before a step and read after it. Only `tests/net/datagram_test.cc` covers that. |
| C | It was not replaced. | The scenario and the check are the same. | Unchanged. |
| D | Yes. A staller sends no item but reports, so its nonce never reaches a block. | **No.** It excused every staller after every fault, though only one that has lost its disk is in quarantine. | Only that one is excused. Leaving quarantine is still tested only in `liars`. |
| `verifier_test.py`, which now tries up to five epochs to submit in time | Yes, from reading it. It demanded `saved` however late the signing ended. | Yes. The clock decides a retry, and never the answer. It demands `saved` from 1 s before the close, where the promise needs 1.2 s. The assertions are the same. | Unchanged. |

The review also found that the short test failed on a fast machine. Epoch 0 counted as its calm epoch, which left
`test_progress_without_a_quorum` no earlier epoch to notice. It no longer counts. The campaign's timing is the same, since its
epochs are longer than the warm-up.

## Power cuts

SIGKILL leaves unsynced writes in the kernel's cache, so `crashes` could not tell a store that syncs from one that does not.
`power_cuts` puts each store on a loop-mounted ext4, and shuts it down as xfstests does. A file that was never synced must be
gone afterwards, or the scenario stops. All runs had seed 1 and four cores.

| Run | Node | Result |
|---|---|---|
| With an hour of 290 nodes on the same cores | bad3ac4 | Stopped during the controls, with no core to spare |
| Both clusters | 05609d9 | `liars`: no violation. `third` stopped, since no node said that it led. |
| `liars`, with `synchronous = OFF` patched into the programs | c0870e4 | `crashes`: no violation. `power_cuts`: thousands, forks among them. |
| `third` | 8dc3212 | 3 violations, all in one epoch: G |

The second run's stop was the scenario's error. Eight of `third`'s seats are the clients', and on no node. It now waits for an
epoch whose leader is on one. No check changed.

**G. An incomplete epoch, a minute after a cut**. 41% of its measurements were "not asked", against 4% in the epoch before
and 15% in the one after. The control beside it sealed a verdict. The epoch before was sealed 3.2 s late, which leaves about 5 s to
probe in, and the cores were shared. That resembles F, but we did not show the cause, changed nothing, and did not run it again.

## The fifth campaign

A language model that wrote neither the node nor the check ran it once, with seed 1, on the code of cdf095a. No check, limit or
scenario was changed, and nothing was run again. The load average was 11 at the start. The machine was not reserved: builds ran on
12 of its cores in the last five minutes. d14b1d6, which mends a division by zero in a roster with no witness, came too late for it.

The shares of "not asked" below are counted over the last 60 entries of each report in a block.

**H. Starved epochs, in a control too** (19 violations).

| `liars` cluster | Epochs | Not asked | Outcome | Violations |
|---|---|---|---|---|
| Control 1 | 3, 4, 5 | 43%, 40%, 50% | Incomplete | 9 |
| `odd_partitions`, before its first fault | 2 | 53% | Incomplete | 3 |
| `bad_disks` | 3, 4, 5 | 35%, 21%, 39% | Incomplete, 57.1% verified, incomplete | 6 |
| `lost_disks` | 4 | 52% | Incomplete | 1 |

Twelve of the 19 came where there had been no fault. All clusters start together, so all probe in the same seconds. `vmstat` ran
beside them: in each of epochs 1 to 5 no core was idle for about 6 to 8 s after the close before, which is the probing window, and up
to 1,155 threads were runnable. The whole epochs of `liars` had 20% not asked on average in that time. Afterwards the peaks were
shorter, and 127 whole epochs had 2% on average and 5% at most. So this is very likely starvation, by the campaign's own load. The
record lacks the nodes' `probe_stalls` and `probe_bursts_skipped`, which would prove it. A smaller `--at-once`, or staggered starts,
should avoid it; neither was tried.

**I. Accuracy swings by 10 points with no fault** (6 violations).

| `liars` cluster | Epochs | Verified | The least allowed |
|---|---|---|---|
| `crashes` | 14 | 75.0% | 76.1% |
| `power_cuts` | 8, 11, 24 | 71.9%, 71.9%, 75.0% | 76.6%, 76.1%, 75.6% |
| `partitions` | 8, 17 | 75.0%, 73.0% | 76.6%, 77.7% |

These were not starved: 2 or 3% were not asked. From epoch 6 on, the three controls verified 80.1 to 82.7% in 29 epochs, with 8 to 30
relays `contested`, and 71.4 to 75.0% in the other 44, with 47 to 55. They go back and forth. Under the rule of A they fell once and
stayed. Each violation is a low epoch that met a high one in two or three controls, and all six are within the controls' own range. The
three clusters also had high epochs after their faults. So the record shows no harm from the faults, but it does show that verdicts in a
network of 240 relays are unsteady. Against such controls, a comparison within 5 points in one epoch raises false alarms, and misses
real losses in the low epochs. It was left as it is, and the six count.

**G, read again.** Its records had been deleted, and only the checker's tally and the figures above were left. Those
point to starvation, and cannot prove it or rule out a fault in the node.

- Its three violations are one event: 41% not asked is just over the 40% that a complete epoch allows.
- H has the same signs in a cluster with no fault. An unharmed control beside G says little, since in H's epoch 3 the three controls
  had 3%, 43% and 19% not asked.
- G's four cores were slow. Its verdicts took 2.5 s on average, against 1.4 s in the `power_cuts` run at 05609d9, though that mean
  includes `liars`. Nobody recorded the load.
- The late seal is not enough of a cause. It left a window of 5.4 s, and once H's peaks were over, `third`'s whole epochs that opened 3
  to 4 s late had at most 7% not asked.
- The node gets no second try. It probes again only if the window that it *planned* was under a third of the epoch, here 5.33 s, and not
  if it lost time within the window (`Reporter::on_results`).
- `third-power_cuts` had no violation in this campaign's 43 epochs. Probing, the protocol and the node's driver are the same as at
  8dc3212, so that shows only that G does not always occur.

## The changes after the fifth campaign

The node was changed for F, G and H ([starved-probes.md](starved-probes.md)), and the rule for I ([steadiness.md](steadiness.md)). Whoever
made those fixes also changed the check. A language model that wrote neither read the changes before the sixth campaign. No
comparison, limit, scenario or seed had changed.

| Change | As strict? | Now |
|---|---|---|
| The clients of one machine checked a block's signatures and proofs once between them | Each check was, since the mark was for the same bytes and state. **The load was not.** It took work out of the probing window of a test that had failed from load. At one and a half times the campaign's load, it alone turned 3 incomplete epochs of 20 into none. | Reverted, so that a pass is the node's doing |
| A recorder waits at its end for its node to catch up | Looser, by the two minutes that healing is allowed. The campaign stops its recorders by a signal, which skips the wait. | Kept |
| Recorders read the nodes' counters | Yes. It adds a request an epoch. | Kept |
| `verify.py` knows two more reasons | Yes. Accuracy goes by `status`. | Kept |

### Would the next campaign fail with no fault?

[steady.cc](history-check/steady.cc) plays the campaign's two rosters in process, with its seed, its 8 silent relays, the wire's congestion and fresh
beacons. [odds.py](history-check/odds.py) draws campaigns from those runs, and applies the two comparisons of accuracy. It guesses which epochs are whole.
These figures, at 8b076a3, were taken before the campaign ran.

| Roster | Runs of 45 epochs | Times too long by | Verified: mean, range | Campaigns that fail |
|---|---|---|---|---|
| `liars` | 80 | 0.2 or 1.5 ms | 85.0%, 83.2 to 85.2% | None |
| `third` | 600 | 0.2 or 0.8 ms | 68.6%, 61.7 to 74.1% | 7% |
| `third` | 600 | 1.5 ms, as under the campaign's load | 68.4%, 59.3 to 74.1% | 20% |

A few bad runs decide these shares, so they are rough: 300 runs at 259f041 gave 1 to 2%, and 13%.

`third` has 81 honest relays on its nodes, so the check's 5 points allow four and not five. Three small groups come and go independently:

- Two Swedish relays are each other's only witness. One congested minimum mutes one, and both are then unverified.
- Two Ukrainian relays are contested whenever two objectors in Moldova both reach them, which is the fewest that count.
- One to three German relays have scores at the bar.

In about one run of twenty, four relays in the United States are also verified in the first epochs, before the dispute there takes them.

We tried sparing a proven relay for one epoch if it loses only because its neighbour was muted. The best of four versions cut 12% to 7%.
It would also give a relay that moves one more epoch, so we left it out, and left the check alone.

### Runs before the sixth campaign

Each was run once, two clusters at a time on four cores, which is about the campaign's load for each core.

| Run | Node | Result |
|---|---|---|
| `floods` on both clusters and its four controls, seed 1 | 39bc6e9 | No violation in 147 epochs. `third` once verified 64.2%, against a least of 64.1%. Under half of the flood arrived: between windows it stayed on a port with no socket. |
| `floods` with that mended, `clocks` and `lost_disks`, on both clusters, seed 2 | 8b076a3 | No violation in 112 epochs. They had no controls, so accuracy met only the plan's bounds. |

## The sixth and seventh campaigns

A language model that wrote neither the node nor the check's comparisons ran both, with seed 1, on a machine that did nothing else. The exception is
that the sixth's records were checked on one core during the seventh's last minutes.

**The sixth was spoilt.** `nft` was not installed, which we had not tested, so the four clusters with partitions ended at their first cut and the
campaign gave no result. We checked the other 14 records with its own code: 409 epochs, and no violation. Without those four the load was lower.
The rule changed while it ran, so the seventh was due in any case.

**F to I did not recur in either.** No epoch that had to be complete was not, of 315 and 371, though the cores were as full as before.

**J. Five `third` clusters never began** (5 violations). `await_fresh_epoch` asks the 12 nodes in turn, and wants all to have opened an epoch
within 3.2 s of the last close. In these it waited its 240 s in vain, before any fault.

| `third` cluster, in its first 15 epochs | Sealed on all nodes within 3.2 s | Seen open by all recorders by then | First fault, in epoch |
|---|---|---|---|
| The control | 7 | 6 | |
| `crashes`, `lost_disks`, `bad_disks` | 8, 8, 8 | 7, 5, 8 | Never |
| `odd_partitions` | 14 | 12 | Never |
| `clocks`, `power_cuts`, `partitions` | 9, 12, 10 | 5, 9, 8 | 9, 11, 16 |

- The nodes were often in time, and the scenario missed it. Six of the seven `liars` scenarios were late too: their first faults came in epochs 4 to 9, and not in 2.
- At most 1% of the CPU was idle from 2 to 8 s after each close. A request then took 60 to 80 ms, against 2 ms before the close, so a round of 12 takes about a second.
- That alone does not explain `odd_partitions`. Every node and recorder has a scheduling group of its own, and all 18 scenarios share one. We suspect that they
  starved, but they record nothing that would show it.
- We first suspected the dealing, which now comes just before the close. But those seconds were the idlest. Deciding to sealing took 0.9 to 1.2 s, and 0.3 s
  in the same clusters once the five had stopped. The fifth campaign's records are gone, so we could not compare with it.
- With a third of the seats silent, many epochs need a second view, which leaves little of the 3.2 s.

Nothing was changed or run again. The next step is to time the scenario's rounds, and then to see why a seal costs `third` four times what it costs `liars`.

### The seventh in figures

It was run once with seed 1, at commit 1b02084, on 32 cores of an AMD EPYC. **It failed: five of the eight `third` clusters
stopped before their first fault.** They are the control, `crashes`, `lost_disks`, `bad_disks` and `odd_partitions`. The other 13 clusters ran to
their ends, and no record broke a promise.

| | Cases | Violated |
|---|---|---|
| Clusters that ran to their ends | 18 | **5** |
| Epochs, each with one statement, block and verdict on all nodes | 488 | 0 |
| Clients' reports that were saved, and refused | 2,424 and 2,276 | 0 |
| Reports that the 30 s promise covered | 945 | 0 |
| Verdicts by the deadline, with a quorum: worst 9.2 s | 4,349 | 0 |
| Epochs that closed on a side without a quorum | 27 | 0 |
| Healings: agreement after 1.3 s on average, 11 s at worst | 99 | 0 |
| Returns of a node | 319 | 0 |
| First whole epochs after healing that must be accurate | 53 | 0 |
| Other whole epochs that must meet the plan's bounds, and be as accurate as the controls | 268 | 0 |
| Whole epochs that must be as accurate as before the faults | 284 | 0 |
| Epochs that most relays could measure, which must be complete | 371 | 0 |

| With colluders in f seats | Last ran, with no violation, at |
|---|---|
| `power_cuts`, `partitions`, `clocks` | 1b02084. Their control had only its first 14 epochs. |
| `crashes`, `lost_disks`, `bad_disks` | 99374c0, which differs only in the scoring rule |
| `floods` | 8b076a3, with seed 2 and no control |
| `odd_partitions` | cdf095a. Its one-way and flapping partitions also ran on separate machines at 99374c0. |

These clusters are too small for the promised accuracy: `liars` verifies about 85% and `third` about 69%, and they accept about 5%. The check is that
faults do not make that worse. In `third` five relays are over 5 points, and chance alone would fail it in an estimated 1 to 20% of campaigns.

An epoch that opens after its own close, as one does after a stall, takes reports for a moment before members list them.
So a report can be saved there though it was sent after `closed_at`.

A store that never syncs fails `power_cuts`, and passes `crashes`.

## J was the polling

The start condition wants all nodes to have opened an epoch within 3.2 s of the last close. To time the poller, one `third` cluster of 5063d5a ran
on two cores, about its share in a campaign. The old loop ran beside it with an eighteenth of a node's scheduling weight, which is what each of 18
scenarios in one session had. The new condition ran at the same time, with a session of its own.

| Epoch | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|
| Opened on all nodes, seconds after the close | 1.26 | 1.54 | 3.88 | 1.84 | 1.48 | 2.85 | 3.87 |
| Seen by the old loop | 1.59 | 4.55 | 5.23 | 4.34 | 4.87 | 6.01 | 7.93 |
| Its longest round of 12 requests | 2.8 | 2.9 | 2.8 | 2.2 | 3.1 | 2.6 | 3.8 |
| The new condition | Met | Met | No | Met | Met | Met | No |

The nodes were in time in five epochs, and the loop saw one. In the seventh campaign the five clusters were in time in 7 to 14 of 15. The machine had
other load here, and the loop did not go 15 epochs without a hit, so this shows the mechanism and not the whole failure.

Now each node says when it sealed the epoch before, and the bound is the same. The checker takes that time too, where clocks were right, which only
adds whole epochs. The campaign now fails if an epoch that a scenario waited for is not whole by the checker's own definition.

## Accuracy with colluders in f seats

The fixed bound of 30% accepted was wrong: nothing is promised against 26 to 30% colluders, and runs broke it before any fault
([separate-machines.md](separate-machines.md), C). But the comparison with a control, which has to take its place, failed by chance.
[chance.py](history-check/chance.py) draws `third` clusters from the runs of [steady.cc](history-check/steady.cc), under the rule of 5063d5a, and plants losses in them.
Figures are for one cluster, with times too long by 1.5 ms. A campaign has nine.

| Comparison | Fails with no fault | Catches 5 of 81 relays lost in one epoch | Catches 3 lost for good |
|---|---|---|---|
| Before: 5 and 10 points from one control, and from its own start | 2.2% | 98.5% | 81% |
| 5 points from the median of three controls, alone | 1.6% | 98% | 47% |
| Over three relays lost that no control ever lost, alone | 0.02% | 82% | 7% |
| The average within 3 points, alone | 0 in 6,000 | 0.3% | 87% |
| **As before, but excused if at most one error is new to the controls; and the average** | **1.35%** | **98.8%** | **97%** |
| The same, but excused if the new errors are up to three relays within 1,000 km | 0 in 10,000 | 89% | 90% |

The alarms that more controls did not remove were three groups of three: in France, around the Gulf of Finland, and liars who claim the United States.
Each changes together in under 1% of runs, so no affordable number of controls sees them. The size of a group was chosen from those runs. In a second
world, which was not looked at first, false alarms fell from 3.6% to 0.05%, and the two catches went from 97% to 93%, and from 81% to 92%.

So the last is stricter about a lasting loss, and a little weaker about a single epoch at the very threshold. Three liars more, for good, were caught in
36% of trials before and 32% now, and in the second world in 85% and 71%. One node's nine relays are always caught. The clusters with 15% colluders
keep the old comparison. These odds were not measured again for the rule of format 2.

We first took the last row. The [review](review.md#the-fourth-review) found it less strict than the test that it replaced, so the one before it
stands, and about one campaign in nine may fail by chance. Its catch of liars was not measured.

## The new scenarios on 5063d5a

The node was that of 5063d5a, and the lab had only the few lines that let relays join and move. Each ran on 12 nodes with 120 relays, 7 seats and epochs of 10 s.

| Fault | Scenario | What the checker said |
|---|---|---|
| A returning node calls an old verdict latest | `catching_up` | All four nodes did, in 1 to 11 answers each. |
| Reports are saved after the stated cutoff | A partition of 35 s | Eight were, 22 s after it. |
| A short directory destroys standing | The first step of `membership` | 94 relays were evicted, and 21% were verified afterwards, against 74%. |
| A handover to quarantined seats | `recovery` | Nothing was sealed for 130 s, when the run gave up. |
| Clocks stepped by a year | The first step of `wild_clocks` | Nothing was sealed for 241 s, likewise. |

The first try at `catching_up` caught nothing. It took down five nodes, so the epochs that they missed were incomplete and `latest` never moved. It now
takes a third, and fails if they missed no verdict. The old cutoff check could not have seen late reports, since it spared any epoch near a fault.

After the mends, each ran once more with no violation, as did all of `membership`, `recovery` and `wild_clocks`. `wide_area` and `slow_disks` ran before
the cutoff was mended, and broke only that. `everything` ran twice with 160 relays and `--evade`. Both times verdicts offered a colluder's dead second address,
which the rule did not yet prevent. The first also took a third of the nodes down where liars withheld their reports, so an epoch with 110 of 176 reports
was incomplete. It now takes a sixth, and under `--evade` the checker counts only honest nodes as measuring.

| Choice | Instead of |
|---|---|
| TCP goes through the tun device that already reorders packets | vde's `wirefilter`, which delays a whole link. Probes would then have longer paths than the world's, and accuracy could not be checked. |
| A preloaded library delays syncs | A throttled block device, which needs the machine's control groups |
| The checker finds a report's signer by trying the known keys in roster order | Parsing the state or replaying the changes, which would repeat the node's logic |
| 28 clusters run 18 at a time, as many as before | All at once. One `third` cluster averages 1.35 cores. |

## The check of df79178

A language model that wrote none of the code ran each part once, on df79178, with seed 1. No limit, scenario or seed was changed. **It did not pass.**
No record shows a fork, a second verdict or a lost `saved`. [The simulator's sweep](simulator.md#the-sweep-of-df79178) ran beside it.

### What failed

**K. A complete epoch accepted 39% of the false claims** (no violation, since the checker demands accuracy only of whole epochs). Seven honest nodes of 50, with 14% of the
relays, and one of the colluders' were cut off until 25 s before the close of epoch 8. They reported in time, with about half of their partners asked. Most of
their partners' questions to them had gone unanswered.

| Epoch 8, judged again | Honest verified, of 7,634 | False claims accepted, of 1,361 |
|---|---|---|
| As sealed | 6,320 | **533** |
| With no ceiling on refusal | 6,215 | 12 |
| Epoch 9, as sealed | 7,393 | 14 |

So the cause is the ceiling of 24%. Silence is slow, and the relays that were cut off count against it. Strays left room for 1,094 refusals, against 1,675 in epoch 9, and 70 charged
cohorts of 648 relays did not fit. The attack was the ordinary `spread`. Earlier rules accepted none after such a partition ([runs 18 and 20](separate-machines.md)), under another attack.
Epoch 9 had only about 300 places to spare, so a much smaller outage may be enough; none was tried. It is not mended. A relay that nobody could reach should take no
room, or an epoch whose charged cohorts do not fit should be incomplete, but colluders could use either, and there was no time to weigh that. The checker should also bound false
claims in every complete epoch.

**L. Whole epochs accepted 1.03%** (2 violations, of a bound of 1%). That is 14 false claims of 1,361, in epochs 9 and 12. Epoch 1, before any fault, had 13, and epochs 2, 3 and 6 had 12.
Epochs 7 and 11, which faults touched, had 14. This world is at the bound, and we did not find out whether the faults add the last claim.

**M. `pending` after `final`** (1 violation, in a `third` control). A node showed epoch 5 as sealed, and answered a submission that was sent 4 ms later with `pending`. The next try, 43 ms
on, got `saved`. Reads go to the store, but a submission asked the protocol's thread, which had yet to hear that the seal was synced. 95b2edd mends it, after the check.

**N. `wide_area` never began** (1 violation). It waits for all nodes to seal within 3.2 s of a close, and in 15 epochs they took 3.3 to 7.9 s. Those epochs broke no promise, but **its kills and its
partition did not run**. The cause is the scenario's delay line, which is a Python thread with one process's share of the cores. These runs of four epochs had only the delay and the loss:

| Cluster | The delay line's worst lag | Close to seal, on one node |
|---|---|---|
| Beside three others, as in the campaign | 2.1 s | 4.7 to 5.7 s |
| Alone, twice | 0.3 and 0.8 s | 0.8 to 1.3 s |
| Alone, with no loss | 0.05 s | 0.7 to 1.2 s |
| Alone, with Reno for BBR | 0.06 s | 0.7 to 0.9 s |

**O. Two epochs were 0.1 point under their controls' bound** (2 violations). `liars-crashes` verified 179 of 196 in epoch 11, and `liars-membership` 178 in epoch 15. Each time ten relays were `contested`.
All six of their controls have such epochs too, with 177 to 179 verified, among others with 189. Each relay that `membership` lost, a control lost too. So this is I again: ten relays are over 5 points.

### How it ran

Each of the campaign's 22 scenarios had a virtual machine, with three controls of its own on the same seven cores. That is 0.57 clusters a core, against 0.56 for 18 on 32, and 66 controls
in place of 6. It took nine minutes. 18 scenarios passed with their controls.

The run on separate machines had 50 of three cores, and `--relays 9000 --family spread --set share=1 --seats 256 --term-epochs 3 --deadline-seconds 60 --epoch-seconds 75`.
All nodes were dead within 90 ms at the first `saved`, and running again after a power cut 1.5 s later. Then came an even partition of 130 s, a lopsided one of 115 s and a one-way one of 50 s,
each with colluders on both sides and a whole epoch after it. Three epochs were incomplete, all spoilt by a partition without a quorum. Packets could have 60,000 bytes.
Colluders in f seats were not run on separate machines.

| | The campaign | Separate machines |
|---|---|---|
| Epochs, each with one statement, block and verdict | 2,269 | 13 |
| Clients' reports that were saved, and refused | 11,452 and 10,358 | 127 and 113 |
| Reports that the 30 s promise covered | 4,826 | 33 |
| Slowest verdict with a quorum | 8.0 s | 2.1 s |
| Healings, and the slowest agreement | 145, 14 s | 4, 8.2 s |
| Verified in the first whole epoch after healing | 88.8 to 96.4% | 96.8 to 97.3% |
| False claims accepted in it | `liars` 8 to 19%, `third` 27 to 48% | 0.88 to 1.03% |
| Violations | **4** | **2** |

## Mending the check after K, N and O

No scenario's faults, delays, limits or seed changed. The node is that of 87e7a21.

### N: the delay line

It is now a C program with real-time priority. A write to the tun device also runs the receiver's half of TCP, so the line does that work for all twelve nodes,
and had one node's share of the cores to do it in. We changed the language and the priority together, and do not know what each gains alone.

`liars-wide_area` ran once, beside three controls on seven cores, as in that check. It ran its kills and its partition, with no violation. The line was never
20 ms late, where it had been 2.1 s. The slowest verdict with a quorum took 1.8 s.

### K: false claims in every complete epoch

The plan's bound now holds in each. On that check's record of 50 machines it flags epoch 8, at 39.16%, and epochs 7 and 11, at 1.03%. Complete epochs with a fault had
at most 16.7% in `wide_area`, against a bound of 30% and the controls' 13.9%. Plans with colluders in f seats still have no bound, and only their whole epochs are compared.

Five clusters on cores that were shared with other work, at a load of up to 500, had incomplete and late epochs, and show nothing about the faults. But whole epochs of `liars` then accepted up to 28%.
In process, leaving 10% of the pairs unasked gives up to 22%. So in so small a network, short probing alone lets some liars in.

### O: groups that controls lose too

In three real `liars` controls, the same ten relays were `contested` in 6 epochs of 81, in two stretches. In process that happens in under 1% of epochs, and we did not find out why.
So [chance.py](history-check/chance.py) adds such stretches at about the real rate. Its runs have times too long by 1 ms, and 2% of pairs unasked. The old comparison then fails 28% of clusters,
where the check of df79178 had 2 of 13, so the model is on the harsh side.

`liars` now has the excuse that `third` had, but only against the controls: a decline from its own start is judged as before. It also has the average, and seven controls.
Both clusters fail if a whole epoch has over five errors that no control had.

| Percent of clusters that fail: before, now | `liars`, with the stretches | Without | Another world, not looked at first | `third` |
|---|---|---|---|---|
| **No fault** | **28.5, 2.4** | 1.9, 2.5 | 0.0, 0.2 | 5.0, 5.0 |
| 5 relays lost in one epoch | 36, 20 | 15, 15 | 1, 3 | 74, 75 |
| 7 | 44, 80 | 26, 84 | 16, 88 | 86, 91 |
| 10 | 72, 100 | 66, 100 | 69, 100 | 86, 99 |
| 5 lost for good | 63, 63 | 57, 56 | 3, 21 | 99, 99 |
| 7 | 81, 96 | 75, 96 | 36, 98 | 100, 100 |
| 3 liars more in one epoch | 39, 16 | 14, 12 | 2, 2 | 24, 24 |
| 4 | 91, 88 | 88, 88 | 100, 100 | 94, 94 |
| 3 liars more for good | 66, 64 | 56, 51 | 4, 4 | 70, 70 |
| 4 | 96, 96 | 97, 96 | 100, 100 | 100, 100 |
| Those very ten, for good | 96, 96 | | | |
| Those very ten, in one epoch | **69, 5** | | | |

A figure has 1,000 trials, and 5,000 with no fault. The first column's old catches include its false alarms. Five relays and three liars are inside the old bounds, which caught them only with the help
of chance. The last row is the price: a fault that costs just those ten relays one epoch looks like a control, so no comparison can catch it and spare the controls.

| Also tried | False alarms in `liars` | Why not |
|---|---|---|
| `third`'s comparison as it was | 1.4% | It excuses a decline that the controls share, which the first review would not allow. |
| The excuse with no bound on new errors | 0.9 to 1.5% | It caught 7 or 10 lost relays no better than the old one, or a little worse. |
| The excuse with no average | 1.3% | It caught the ten, lost for good, in 8% of trials. |
| Three controls | 3.9% | Now and then none of them loses the ten. |
| At most two new errors | 0.9 to 2.5% | It catches far more, but real clusters under load have more stray errors than these runs, and we had too few real ones to tell. |

All but the fourth were measured in an earlier model, in which another group returned while the ten were away, and the old comparison failed 16 to 17%.

**`third`'s false alarms are not mended.** Under the present rule they are 1.4 to 5% of clusters in process, mostly from a group of five that no control happened to lose. The check of df79178 had none in nine.
Seven controls about halve them, but then three liars more for good are caught in 56% of trials and not 71%. So by these models a quarter to over a half of whole campaigns still fail by chance.

### Colluders in f seats on separate machines

The steps were rehearsed once on 12 machines with f colluding seats of 256, and on 12 with 15% colluders: 19 epochs of 30 s, a power loss at the first `saved`, and even, lopsided, one-way and flapping partitions.
The only violation was that the first had no controls. It verified 90.1 to 92.4% and accepted 28.6% in every whole epoch, before the faults and after.

## The last check

A language model that wrote none of the code ran each part once, on c3776e1, with seed 1. No limit, scenario or seed was changed. **It did not pass.**
The campaign had two violations, of which one is the rule's fault and one the test's. No record shows a fork, a second verdict or a lost `saved`.
The runs on separate machines and [the simulator's sweep](simulator.md#the-last-sweep) had none. The simulator [missed one planted bug](simulator.md#planted-bugs).

### The two violations

**P. An outage left a penalty** (`liars-catching_up`; the rule's fault, and not mended). Epoch 6, the first whole one after four nodes of twelve came back, verified 172 of 196 honest relays:
87.8%, against a least of 88.4%. Four relays of one town were `contested`, and again in epoch 21, after the third outage. The seven controls verified them in all of their 189 epochs.

All four were on the nodes that went down. In the epoch in which they did, the four were `too-few-witnesses`, and not yet `offline`. `record` in `judge.cc` counts that as a refusal.
The `offline` epochs that follow change no count, so the town came back with 0.35 added to its charge, where it had had 0.35 taken off.
[rejudge.cc](history-check/rejudge.cc) replays the record, gets all 22 sealed verdicts, and then changes only those four standings:

| Their standing | Of the four, and all relays verified, in epoch 6 | In epoch 21 |
|---|---|---|
| As sealed: one refusal | **0**, 177 | **0**, 186 |
| No refusal | 4, 183 | 4, 191 |
| Verified last time | 4, 183 | 4, 191 |

After the second outage they were verified at once, in spite of three refusals. So the penalty decides only close cases. Each `contested` epoch is a refusal too, so it may renew
itself for up to twelve epochs; the next fault, or the run's end, came too soon to tell. Chance made it visible: [the ten of O](#o-groups-that-controls-lose-too) were lost in epoch 6 as well,
and epoch 21 passed with the same penalty. Three of the campaign's 98 `liars` controls also had an epoch of 172.

Not counting `too-few-witnesses` as a refusal suggests itself. It was not tried, and liars may be able to use it.

**Q. A node saw its disk fail** (`third-power_cuts`; the test's fault, and not mended). Node 7 answered 500 for the block of epoch 24, which it had sealed. The scenario sends SIGSTOP, so that no node
sees its disk go, and shuts the file systems down without waiting until the processes have stopped. The node answered three requests at least 3, 10 and 17 ms after the signal, and the last one's read failed.
Started again without `--recover`, it served the same block as all others, 2.7 s later. The scenario should wait for the stop. We did not find out what delayed it.
The node's log called the store damaged and advised `--recover`, though the file was sound.

### The runs

Each of 24 scenarios, the campaign's 22 and both `floods`, had a virtual machine, with its own controls, four clusters at a time on seven cores. The other 22 passed, as did all 128 controls.

On separate machines, 9,000 relays had the plan and the faults of [the check before](#how-it-ran). Two small networks had 12 machines each, three controls each, and epochs of 30 s. They had the same
faults, and then four flapping partitions in 41 s. All nodes were dead within 50 ms of each other at the first `saved`, and running again after a power cut within 2 s.
The partitions' times are known only to within 0.9 to 1.6 s, which is mostly more than the checker's slack of 1 s.

| | The campaign, with controls | 9,000 relays | 240 relays, 15% colluders | 256 relays, colluders in f seats |
|---|---|---|---|---|
| Epochs, each with one statement, block and verdict | 4,034 | 13 | 28 | 26 |
| Clients' reports that were saved, and refused | 20,484 and 18,336 | 125 and 115 | 130 and 140 | 115 and 135 |
| Reports that the 30 s promise covered | 9,234 | 33 | 43 | 26 |
| Slowest verdict with a quorum | 6.1 s | 1.5 s | 1.3 s | 2.2 s |
| Healings, and the slowest agreement | 150, 15 s | 4, 6.1 s | 7, 7.5 s | 7, 19 s |
| Verified in the first whole epoch after healing | `liars` 87.8 to 96.4%, `third` 80.0 to 92.5% | 96.6 to 96.9% | 96.4 to 96.9% | 91.2 to 92.4% |
| False claims accepted in it | `liars` 0 to 19%, `third` 15 to 30% | 0.51 to 0.59% | 8 to 14% | 25 to 29% |
| The most accepted in a complete epoch with a fault | `liars` 25%, `third` 45% | 0.59% | 19% | 31% |
| Violations | **2** | 0 | 0 | 0 |

K, L, M and N did not come back. Only the 9,000 relays are held to 95% and 1%; the small networks are held to wider bounds and to their controls. With f seats, nothing bounds the false claims of an epoch with a fault.

Not run: flapping at 9,000 relays, `third-wide_area`, and, with colluders in f seats, ground keys and a full queue of changes. Real colluding processes stall, and only the simulator's lie as leaders, dealers or openers.
The model check, the fuzzers, the sanitizers and `make test` were no part of this check.

## The last check, repeated

A language model that wrote none of the code ran each part once more, on 4aae634, which mends P and Q. No limit, scenario or seed was changed. **It did not pass.**
Four runs had six violations, all of accuracy, and none is mended. No record shows a fork, a second verdict or a lost `saved`.

| Run | The checker's message | What the record shows |
|---|---|---|
| 9,000 relays | A fault lets no liars into a complete epoch: "epoch 7: 1.10% accepted (most 1.00%)" | The other complete epochs accepted 0.88 to 0.96%. On c3776e1 none accepted over 0.59%. |
| `third-power_cuts` | As in the controls: "epoch 27: 82.5% verified (least 87.5%), 30.3% accepted (most 31.2%); no control did the same to [63, 79, 99], or had an epoch as bad" | Three false claims were `contradicted` in epoch 26, and `supported` in 27. They had done the same in 22 and 23. |
| `liars-membership` | As before the faults, and as in the controls: "epoch 14: 93.4% verified (least 88.4%), 25.0% accepted (most 23.9%)". No control did the same to [83, 129, 191]. | Three false claims were `supported` in epochs 11 to 14. Relay 129 had been `too-few-witnesses` in 9 and 10, and was still `supported` in 16. |
| `liars-slow_disks` | As in the controls: "epoch 11: 87.8% verified (least 90.9%)". No control did the same to [72, 93, 108, 134, 154, 156, 164]. On average: "epoch 18: 91.8% verified (least 91.9%)" | Honest relay 72 was `offline` in epochs 8 to 10. The other six turned `contested` in 10, and all seven were from 11 to at least 14. |

We did not find the causes. The mend of P is the only change to the rule since c3776e1, where none of these six violations occurred. It spares a liar like relay 129 its refusals, so it is a suspect.
But runs of one plan also differ by chance, and no record was judged again under the rule before it.

The campaign's other 21 scenarios passed, `liars-catching_up` among them, as did all 128 controls: 4,037 epochs in all. Q did not come back. Both small networks on separate machines passed, with their six controls,
and so did [the sweep](simulator.md#the-last-sweep). The 9,000 relays verified 96.6 to 96.9% in the first whole epoch after each healing, and agreed within 6 s.
The partitions' times are known only to within 0.8 to 1.8 s, mostly more than the checker's slack of 1 s. What the check before did not run, this one did not either.

**Review of the mend of Q.** `Cluster.freeze` is correct, by reading. It signals all nodes before it waits for any. `waitid` reports a stop only once every thread has stopped, and `WNOWAIT` leaves the child for `kill` to reap.
A node that has died does not make it hang. No bound, seed or planned time changed, and unsynced writes are still dropped, as the canary checks.
One case is narrower: a sync that is under way at the signal now ends before the cut, where the two used to race. The node still cannot act on that sync, and a cut between a write and its sync remains.

We then read the reasons that the relays in question had in the epochs before, without judging again. In `third-power_cuts` and `liars-slow_disks`, none had been `too-few-witnesses` in the six before,
so the last change to the rule is an unlikely cause there. In `liars-membership` it may be the cause: liar 129 had that reason for ten epochs, and so had no refusal on its record when it got in.
Three other liars got in with it in epoch 11, and all four were still accepted in epoch 14. So **what a disturbance lets in can stay in**, in spite of the epoch without credit.

## The check of rule version 2

Each part ran once, with seed 1, on one machine of 32 cores that other work shared, at a load of 40 to 120. No scenario, limit or seed was changed. **It did not pass.**
No record shows a fork, a second verdict or a lost `saved`.

| Part | Commit | Minutes | Result |
|---|---|---|---|
| `full-everything` | 5784e13 | 0 | **No node started.** The lab's evaders had a key that nodes now refuse in a genesis. |
| The same, with that mended | 409cddd | 11 | **Failed.** It [starved](bugs/full-everything-starves.md) from before its first fault, and stopped in its second step. |
| The campaign: 24 runs, 472 epochs | 5784e13 | 13 | **Three runs failed**, with 10 violations of accuracy. |
| `fifty-outages`: 24 epochs | 5784e13 | 34 | Passed. Whole epochs verified 95.3 to 96.9%, and no epoch accepted over 0.15%. The slowest agreement took 34 s. |
| `twelve-outages` and `stalling-outages` | 5784e13 | 14 | Passed. |
| `spec/check --deep` | 5784e13 | 24 | Passed. |
| The planted bugs | 5784e13 | 19 | All 27 were caught, the last at seed 138. |
| The sweep, with 4 seats: 3,000 seeds, 40,964 epochs | 5784e13 | 18 | Passed. 71 seeds ended in a pause, with too many seats in quarantine. |
| With 4 to 13 seats: 6,000 seeds, 81,540 epochs | 5784e13 | 52 | **One seed failed**: [a needless quarantine](bugs/skip-quarantines-a-sound-node.md). 133 ended in a pause. |
| With 64 and 256 seats | 5784e13 | 6 | Not finished. The first was stopped with no failure so far, and the second never started. |

| Failed run | What the record shows | Cause |
|---|---|---|
| `liars-membership` | Two liars got in when their towns' only witnesses changed address, and stayed. | [Mended](bugs/absent-witness-hands-its-town-to-a-stray.md) |
| `third-power_cuts` | Four liars got into an epoch in which their towns' witnesses were down. | The same |
| `third-partitions` | Five honest relays were `contested` from a partition to the run's end. | [Open](bugs/a-close-case-does-not-recover.md) |

After that mend, on 5bdc50f, the first two passed. `liars-everything` ran with them, and failed only a bound that had just been tightened, [by chance](bugs/twin-passes-small-losses.md).
Under the tighter bounds the runs that had passed still do. The four failures on 4aae634 [now each have a likely cause](bugs/faults-leave-lasting-verdicts.md), shown on new runs.

## The check of release 0.3.0

Seed 1, on one machine of 32 cores that other work shared. **It did not pass, and is incomplete.**

| Part | Commit | Result |
|---|---|---|
| `full-everything` | 100dd74 | **Stopped in its second step**, which [asked for an impossible verdict](bugs/full-everything-asks-for-an-impossible-verdict.md). No promise was broken. |
| The same, with the scenario corrected | 100dd74 | Passed. No epoch accepted over 0.5%. |
| The same | 5ec90db | Passed. The slowest agreement took 16 s. |
| The sweep with 256 seats: 16 seeds, 217 epochs | 100dd74 | Passed. The one with 64 seats was stopped unfinished. |
| The campaign, at a load of up to 260 | 5ec90db | **Three runs failed**: `third-crashes`, `third-bad_disks` and `third-partitions`. Each lost the same five honest relays from a fault to its end. |
| The campaign, at a load of up to 100 | db5ae9f | **Two runs failed.** `third-partitions` lost those five again, and `third-bad_disks` five others from its first fault on. |
| The sweep: seeds 100001 to 101000, and 110001 to 111000 with 4 seats | db5ae9f | Passed. 31 and 21 seeds ended in a pause. |

Judged again under the rule of 100dd74, those records lose the same relays in the same epochs, so no later change to the rule is the cause. They look like [the close case](bugs/a-close-case-does-not-recover.md), but their charges were not examined.
The outages, the deep models and the planted bugs were not run again.

## Two releases, and the switch to version 3

`few-side_by_side` and `liars-upgrade` ran with real nodes of 0.3.0, on four to six cores of a busy machine. No run found a fork, a lost `saved` or a failed fetch.

| Commit and seed | `few-side_by_side` | `liars-upgrade` |
|---|---|---|
| 9840e30, seed 1 | Passed | Passed |
| e23c00c9, seed 2 | Passed | **Failed** 18 comparisons of accuracy with its twin |

In the failed run 22 honest relays stayed unverified, which the twin verified. The three that we read are in New York.
They were `contested` from epoch 2 on, under version 2, and verified in epoch 20, after the switch in epoch 17.

A second model checked two earlier edits of these scenarios.

- `few-side_by_side` went from 16 seats to 48. No check, fault or limit changed. It is kinder in one way, since one node is now less likely to hold over f seats, but nothing is promised then.
- `liars-upgrade` had come to accept any newer rules, where it had demanded version 2. It now demands exactly the next version. Seed 2 ran with that.
