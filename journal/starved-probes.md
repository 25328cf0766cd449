# Probing on a machine that is short of CPU

In the history check, epochs came out incomplete with 20 to 53% of their measurements "not asked"
([history-check.md](history-check.md), F to H). Starvation was suspected, and had not been shown.

All runs here are of the campaign's clusters with no fault, started together on 8 cores of a busy 32-core AMD EPYC, once each. The
campaign has 2.5 `liars` and 2 `third` clusters for each 8 cores. So "3 and 2" is a little over its load, and "4 and 3" is half as much
again. Figures are of the `liars` epochs. "Excess" is the median of the reported minimum less the injected delay, which is 0.2 ms for a
cluster alone.

## The cause

3 and 2 showed it at once: 11 of 21 epochs were incomplete. The nodes counted 29,000 skipped questions an epoch, 26,000 packets
dropped as strangers, and **no stall**. We had expected stalls. `perf` gave these core-seconds an epoch:

| Work | In all | In the 8 s of probing, which have 64 |
|---|---|---|
| Probe threads, with the lab's wire; two thirds is the kernel | 20 | All |
| Verifying dealings, and the workers' other jobs | 17 | Most |
| The clients' `sign-reports`, each of which recomputes the last epoch | 14 | All |
| Links, HTTP and the driver | 26 | A third |
| The recorders' Python, and `fetch` | 11 | Half |
| Agreeing on the pairs' secrets | 6 | All, at the start |

No thread spun, and in the last 5 s of each epoch the cores were mostly idle. Three things went wrong together.

- **The heavy work fell in the window.** Seats dealt during the probing, and every secret was agreed again. A node drops questions
  until it has its keys, which made the strangers.
- **A thread that waits for a core cannot keep its rate.** Niceness counts only within a scheduling group. Each turn on a core lets
  a clump of 48 questions out, so a node that needs 3,000 a second falls behind once it waits 16 ms for each. That is far below a stall.
  We did not time the waits, but larger clumps cut the skips by more than half.
- **Lost time was lost for good.** An overdue question cost its pair a round, and a pair with 11 samples is "not asked". So 85% of the
  questions gave 69% of the measurements.

The campaign's first epochs are probably its worst because all 18 clusters then probe at the same moments. Later, many are paused,
cut off, late or finished. Clusters with no fault did not get lighter: epochs 6 and 7 were as bad as epoch 1.

## What was tried

The rule changed meanwhile. An unloaded cluster verified 72 to 83% in the rows marked *, and 84 to 85% in the others.

| Variant | Clusters | Incomplete | Not asked: mean, worst | Excess, ms | Verified, where complete |
|---|---|---|---|---|---|
| Before * | 3 and 2 | 11 of 21 | 31%, 61% | 2.1-5.1 | 66-83% |
| The probe thread under `SCHED_RR` * | 3 and 2 | 6 of 9 | 51%, 96% | | From 66% |
| With a scheduler slice of 0.3 ms * | 3 and 2 | 1 of 9 | 27%, 46% | | From 54% |
| Clumps ten times as large * | 3 and 2 | 1 of 9 | 16%, 56% | | From 12% |
| Dealing after the probing, secrets remembered, shrinking rounds and overtime * | 3 and 2 | 0 of 15 | 0.1%, 0.8% | 1.2-2.3 | 71-82% |
| The same * | 5 and 3 | 14 of 25 | 34%, 78% | | 32-67% |
| The same | 4 and 3 | 3 of 20 | 25%, 53% | 6.6-8.8 | From 33% |
| Also a block's parts checked once for a machine's clients | 4 and 3 | 0 of 20 | 3.6%, 13% | 3.4-5.0 | From 68% |
| **Also each key converted once, and spare rounds of half length** | 3 and 2 | 0 of 12 | 0.0%, 0.0% | 1.3-1.7 | 84-85% |
| The same | 4 and 3 | 0 of 16 | 4.1%, 15% | 3.8-5.2 | 55-83% |

The losers were a line each: `sched_setscheduler`, `sched_setattr`, and `kMachineClump` and `kRelayClump` times ten.

- Real-time priority was the great surprise. A thread that runs at once wakes for every packet, where a late one takes several at a
  time. The kernel's share doubled, and the keys and the seals starved instead.
- Larger clumps get the questions out, and spoil the times. We suspect the lines' queues.
- The last step shows no gain at 4 and 3, where runs differ by more than it could give.
- Shorter spare rounds first made a silent partner "not asked" in a window of 5 s, which two tests of the wire caught. The last sample
  is now waited for in the overtime, and a window with no overtime keeps more of itself for answers.

At half as much again as the campaign's load, epochs are now complete, but the cores are full for 14 s in 16 and the times are
too long. No timetable mends that: a partner cannot tell a late answer from a far one.

## Fewer turns

A pair needed 12 turns, and now makes do with 4. These are single runs of `driftway-lab run --family spread --seats 16 --epochs 3`, in epochs too short for the large nodes' `probes_per_second`.

| Cluster | Seed | Verified before | After | Accepted before | After |
|---|---|---|---|---|---|
| `--relays 900 --nodes 12 --uneven --epoch-seconds 20` | 1 | 94.0 to 95.0% | 94.6 to 95.0% | 6.6% | 5.1% |
| The same | 2 | 88.0 to 91.6% | 92.2 to 93.4% | Up to 1.4% | 0% |
| The same | 3 | 87.5 to 88.0%, and one incomplete | 80.4 to 82.9% | 2.2 to 10.2% | 0% |
| `--relays 800 --nodes 5 --epoch-seconds 16` | 1 | All incomplete | 88.4 to 89.6% | | 0% |

## Reporting nothing

With 4 turns, a cluster on one core completed its epochs, with wrong answers. So a starved node now reports nothing.
These are single runs of `driftway-lab run --family spread --seats 16 --relays 900 --nodes 12 --epoch-seconds 16 --epochs 4`, pinned, on a busy machine.
"Held" is a node's share of turns for which its thread was over 2 ms late. In brackets is what the same world gives without packets.

| Cores | Seed | Build | Held | Median excess | Verified | Accepted |
|---|---|---|---|---|---|---|
| 1 | 1 | Before | | | 86 to 93% (96 to 97) | 2.2 to 5.1% (0 to 3.7) |
| 1 | 2 | Before | | | 82 to 90% (96 to 97) | 0% (0) |
| 1 | 3 | Before | | 3.5 to 4.4 ms | 74 to 79% (92 to 93) | **18 to 19%** (11.7) |
| 1 | 1 | After | 79 to 85% | | All four epochs incomplete | |
| 1 | 3 | After | 82 to 85% | | The first incomplete; the run was then stopped | |
| 2 | 2 | After | 51 to 67% | 1.2 to 1.7 ms | 92 to 95% (97) | 0% (0) |
| 2 | 3 | After | 54 to 67% | 1.4 to 1.6 ms | 91 to 92% (92 to 93) | 9.5 to 11.7% (10.2 to 11.7) |

A bar of 5 ms caught no node on one core. Seed 3 was used to choose 2 ms, and the others were not. A network in which only some nodes are starved was not run: to the rule it is one in which they file nothing.

Three other designs were dropped without being built.

- **Judge by how long real questions were held.** That is the exact figure, but partners choose when they ask. Colluders could ask only during bursts of their own, and so silence an honest witness at little cost.
- **Withhold single pairs.** The same, for one liar and one witness.
- **Say in the answer how long it was held.** A liar would state a hold that it never had, and look nearer.

That leaves two limits.

- A starved node's own relays look far away. Its partners get exactly the packets, at exactly the times, that a prompt machine farther off could send. A rule that verified the one would accept the other.
- A node that starts in the last seconds leaves partners unasked. Whatever the rate and the fewest turns, some start is too late for them. It says "not asked", which is true.

Under the bar, times can still be too long: with 12 turns, for at most 3% of the pairs by over 2 ms, if the delays are independent. The rule must bear that anyway, as it does a busy line.

## Running first

Real-time priority lost above because it starved the thread that agreed on the keys, and a node answered nobody until it had them all. So each pair now gets its key with its first packet, on the probe thread.

These are single runs of `driftway-lab run --family spread --seats 16 --relays 900 --nodes 12 --uneven --epochs 2`, on three cores beside six busy loops, each in a session of its own.
Compilers shared those cores too, so the load differed between runs. Figures are by epoch. Without packets, seed 2 verifies 96.8 and 96.6%.

| Build | Epoch | Seed | Verified | Excess at 99%, ms | A node's CPU |
|---|---|---|---|---|---|
| Before | 20 s | 2 | Incomplete, 89.2% | | |
| Before, with the lab's line holding no packet for under 0.5 ms | 20 s | 2 | 76.8, 76.7% | | |
| Turns of 0.1 ms on the core, alone | 20 s | 2 | 65.6, 90.0% | | |
| Real-time priority, alone | 20 s | 2 | **27.5, 67.5%** | 1.1, 1.7 | 3.4 s |
| **Both, a budget, and keys at the first packet** | 20 s | 2 | 93.0, 93.7% | 4.7, 0.8 | 2.2 s |
| Before | 40 s | 2 | 93.3, 93.7% | 15, 9.1 | 2.6 s |
| **After** | 40 s | 2 | 96.3, 95.9% | 0.54, 0.50 | 4.7 s |
| Before | 40 s | 1 | 96.2, 95.4% | 14, 16 | 2.6 s |
| **After** | 40 s | 1 | 96.7, 95.9% | 0.51, 0.47 | 4.5 s |
| Before, with no privilege | 40 s | 2 | 89.7, 90.7% | 20, 16 | 2.8 s |
| **After,** with no privilege | 40 s | 2 | 92.0, 92.8% | 17, 9.1 | 2.5 s |

Epochs of 40 s here need half as much again of each core as 9,000 relays do of 32 cores in 60 s. They are too short for extra turns, which were measured only on a fake clock:
where 85% of the answers wait, 12 turns leave 14% of the pairs long by calculation, and the extra ones under 2%.

A network in which only some nodes are starved was run too, in epochs of 50 s. Three honest nodes of 12 were stopped by signals for about 45 ms in every 50, and one of them called itself starved.
It verified 95.9 and 95.7%, accepted no false claim, and no node lost more than two relays against a run in which only one honest node was stopped, and less.

Two designs were dropped without being built.

- **Answer in the kernel,** with eBPF. A volunteer would have to give the node `CAP_BPF` and `CAP_NET_ADMIN`, and it would not help a virtual machine that is kept waiting.
- **Time the kernel's own answers,** to a ping or a TCP handshake. Those bear no key, so a provider's proxy near the asker would give them for a far liar.
