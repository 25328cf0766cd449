# Probes in batches

A lab node with 500 relays used 58 ms of CPU for each relay and epoch, 81% of it on the probe thread. The target was 30 ms, and the goal 18.
All figures here are from a 32-core virtual machine at load averages of 90 to 350, with the variants side by side. We had no quiet one.
Load makes a packet dearer, since caches are shared, and a wake-up cheaper, since no core has to leave its idle state.

## The roofline

A relay with 75 partners asks 915 questions, and so sends and receives 1,830 packets. The unit costs are `bench/probe_bench`'s.

| Part | Each | For a relay |
|---|---|---|
| A packet, sent and read, with no sleep | 5.9 to 6.8 µs | 11 to 12 ms |
| A pair's key | 38 µs, and 45 to 58 µs for each distinct partner of the node | 3.6 ms at 9,000 relays, about 6 at 90,000 |
| A tag, made or checked | Under 0.08 µs | 0.3 ms |
| A wake-up, with warm caches | 4 µs | 3.7 ms for each one that a sample takes |

So the floor is 15 ms, and the tags do not matter. A sample took four wake-ups: to ask, to answer, for the wire to release the answer, and
to read it. With cold caches and a timer to arm, they cost about four times the benchmark's figure.

## What each change gains by itself

`driftway-lab probes --relays 1000 --machines 2 --one-address --mbit 500 --jitter-ms 0 --window-seconds 85`, three runs. In the first, the host
starved the thread that makes keys, and the variants asked only 89 to 100% of their pairs. "Excess" is the minimum less the injected delay,
in the other two.

| Variant | CPU, ms for each relay | Excess in ms: median | 99% |
|---|---|---|---|
| Before | 36.1, 40.9, 42.7 | 0.07, 0.07 | 0.26, 0.20 |
| Less work for the kernel: no packet info on a bound socket, no IP identifier, edge-triggered polling | 32.5, 39.9, 41.9 | 0.07, 0.06 | 0.29, 0.17 |
| A pair's addresses, samples and nonces held in place | 33.5, 39.7, 41.3 | 0.07, 0.06 | 0.23, 0.17 |
| Batches, and no waking every 100 ms | 28.8, 33.1, 35.1 | 0.10, 0.09 | 0.50, 0.35 |
| Those three: all of the product's changes | 29.4, 32.9, 34.1 | 0.09, 0.09 | 0.39, 0.34 |
| The wire holds answers at the asker | 32.8, 36.7, 40.0 | 0.04, 0.03 | 0.12, 0.09 |
| Everything | 24.1, 25.1, 25.2 | 0.06, 0.07 | 0.26, 0.22 |

The two small changes are worth about 1 ms each, which is near the noise. Batches and the wire gain more together than apart, because the
old wire scattered each batch's answers again.

At that pace one wake-up often served several packets already. With `--window-seconds 600`, nearer to a real hour, one run each:

| ms for each relay | Before | After |
|---|---|---|
| `--one-address --no-wire`: the product alone | 56.7 | 24.8 |
| `--one-address`: with the wire | 79.5 | 29.2 |
| An address for each relay, with the wire | 78.8 | 34.5 |

One-relay machines (`--relays 200 --machines 200 --window-seconds 60 --jitter-ms 0`) went from 128 to 90 ms each, with the wire.

Whole nodes, with `driftway-lab run --relays 9000 --nodes 18 --seats 32 --epochs 1 --epoch-seconds 120 --warm-up-seconds 15 --deadline-seconds 60`:

| | Median node, ms for each relay | Excess with jitter, ms: median | 99% |
|---|---|---|---|
| Before | 52, 43, 47 | 0.50, 1.20, 0.74 | 1.90, 4.60, 2.60 |
| After | 34, 32, 34 | 0.36, 0.55, 0.41 | 1.30, 2.20, 1.50 |

**That misses 30 ms**, on this busy machine. While it probes, such a node is 56% in the kernel, 19% in libsodium, mostly for keys, and 19% in our
own code, where no function has 3%. Waking is down to about a tenth. What is left is the packets themselves.

## The price

Batches add about 0.03 ms to the median excess, and 0.15 ms at 99%, as packets wait for each other. The new wire takes as much off the
lab's figure, but a real network keeps it. It grows on a line that is slow for its relays. With jitter, the median went from 0.25 to 0.34 ms
for 500 relays on 100 Mbit/s, and from 2.45 to 2.69 ms for 100 on a half-busy 10 Mbit/s. So the size follows the number of relays at both ends,
and a node with under 50 does not batch.

Pairs of a batch share only a time. We first meant to book whole batches, which makes the timetable's heap 20 times smaller and could save 3%.
But then limits, skips and drops would be decided for groups, and [who is not asked](not-asked.md) would need a new argument.

## The wire

We had [rejected](probes.md) holding an answer at the asker, since its stamp is then a sum. But that sum leaves out only the lateness of the
wire's own timer, which no real network has: both nodes' scheduling, system calls and queues still precede the kernel's stamp. The costs are that
an answer crosses the asker's line before its delay, not after, and that pausing an answerer no longer delays what it has already sent.

The first version let the lab's flood overhear an answer below the wire and replay it with no delay, which gave times 396 ms too short.

The lab flatters one case. The answers to a batch for many small machines return together here, and one by one on a real network, which
is about one more wake-up for each of those samples.

## Not built

| Option | Why |
|---|---|
| `sendmmsg` | It needs one socket, and each relay has its own. Entering the kernel is about 1% of the profile. A batch would also share one starting time, and stop at its first refused packet. |
| Several questions in a packet, or segmentation offload | The only way under the floor, but only between relays that share an address and a port. Each address must be timed. |
| Three bursts of four | A quarter of the wake-ups on any node, but [less accurate](probes.md#it-worked-until-the-machine-was-busy). |
| A question riding on an answer | A quarter fewer packets, but the partner would choose when it is asked. |
| A second socket for answers, steered by `SO_REUSEPORT` and read late | It saves the wake-up above. A small flood would fill a socket that nobody watches. |

## A second round: what is left beside the packets

Batches left the figure at 30.4 to 33.0 ms. [The result](#after-the-second-round) is below. The guest has no hardware counters, so profiles are by `perf record -e cpu-clock`.

| Part of a node, afterwards | Share | ms for each relay | The least with these packets and batches |
|---|---|---|---|
| The kernel, mostly sending and reading 1,830 packets | 42% | 12 | 11 to 12 |
| Sleeping and waking, three times a batch | 19% | 5.4 | The same, since larger batches cost accuracy |
| Keys, signatures and hashes | 15% | 4.3 | About 4 |
| The product's own code and libc, with the verdict | 16% | 4.5 | Perhaps 2 |
| The lab's own functions: the wire and the world | 5% | 1.3 | |

So this design's roofline on this virtual machine is about 23 ms without the lab. The floor of 15 ms leaves out the sleeps and the rest of the node, and the goal of 18 is out of reach.
The lab costs more than its own functions: on two machines of `driftway-lab probes`, which has a slower look-up of paths, `--no-wire` gave 27 s for 31 to 33.

### What each change gains by itself

Most gains are smaller than the 5% by which two runs differ, so they are read from profiles: a function's samples before and after, as a share of the node's.
"Side by side" is the CPU of `driftway-lab probes --relays 1000 --machines 2 --mbit 500 --one-address --jitter-ms 0 --window-seconds 85`, at loads of 20 to 40.
There the changes that follow the first two were each added alone to 32.9, 31.8 and 32.4 s.

| Change | Whose | By the profile, ms for each relay | Side by side, s |
|---|---|---|---|
| libdecaf converts a partner's key, with no second test of its order, and no cache | Product | 0.7. A key with a new partner takes 45 µs for 95, and with a known one 45 for 39. | |
| An encoding starts with room for 64 bytes | Product | Not measured alone. It saves five of a packet's six allocations. | With the keys, which gain nothing among 1,000 relays: 34.2, 31.3, 32.1 before |
| A batch's turns queue in one list, not in a heap of all turns | Product | 0.5 | 32.6, 32.8, 31.6 |
| No timer for a lost answer | Product | None that we could see | 33.4, 31.8, 31.5 |
| Pairs are sorted by their partner's address | Product | 0.3 | 33.6, 32.3, 31.6 |
| Those three | Product | | 33.0, 31.3, 31.1 |
| Packets that came together have their records prefetched | Product | About 0.8 | With a window of 60 s, 30.1 for 31.4, as means of six. One more pair, under `perf`, gave 32.4 for 31.5. |
| A path is drawn once for each answer, not three times | Lab | 0.3 | Not used there |

So the three middle changes cannot be told from noise by a clock. We kept them because the profile shows two of them, and the third, which makes the wait
a test of the answer's stamp, no longer depends on when the thread runs. All variants had the same excess in each round, to 0.005 ms at the median and 0.01 ms at 99%.

### What lost

| Option | Result |
|---|---|
| A nap once answers begin to trickle in (`probe-batches/nap-between-answers.patch`) | We guessed that an asker woke for nearly every answer. It sleeps 71,000 times for 23,000 batches, which is already the least: to ask, to answer and to read. Naps of 80 and 200 µs left 64,000 and 63,000, and the median node used 15.7 and 14.9 s for 14.8. |
| Huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 31.6 s for 31.2 without prefetching, and 29.6 for 30.7 with it, as means of three, whose ranges overlap. |
| Small entries in the wire's heaps (`probe-batches/small-heap-entries.patch`) | The heap lost 0.5% of the node, and the allocator gained as much. |
| OpenSSL's X25519 | 42 µs by `openssl speed`, against libsodium's 39. |

### What could reach the goal

Only fewer packets or fewer sleeps can, and we built neither. A question could name, under its tag, a port of the asker's own address for its answer. A node's answers would then come
to one socket that nobody sleeps on, and a batch's could leave in one segmented send. That removes a third of the sleeps and perhaps a third of the kernel's work. But it
changes the packet, needs a port that is open behind a NAT, leaves a socket for a small flood to fill, and helps only relays that share an address, as the lab's do.

### After the second round

5063d5a and 9f69b95 took turns at `run --relays 9000 --nodes 18 --seats 32 --epochs 1 --epoch-seconds 60 --warm-up-seconds 12`, on 24 of 32 quiet cores, with `perf` on one node.

| | The release | Now |
|---|---|---|
| CPU for each relay and epoch on the median node, with the lab's delays | 58.8, 59.8, 58.4 ms | 28.2, 29.6, 27.8 ms |
| Of which in the lab's own functions | 2.6, 2.8, 2.6 ms | 1.3, 1.3, 1.3 ms |
| On the worst node | 61.8, 63.8, 61.0 ms | 33.6, 35.6, 34.0 ms |
| Excess, median | 0.19, 0.19, 0.19 ms | 0.19, 0.19, 0.19 ms |
| Excess at 99% | 0.52, 0.52, 0.52 ms | 0.58, 0.58, 0.58 ms |
| Peak memory | 73, 74, 72 MB | 84, 83, 84 MB |

The median node meets 30 ms, narrowly, and the worst does not. One run of f081211, just before these changes, gave 34.0 ms, and the next, with four of the product's changes and the lab's, 29.6.
At loads of 70 to 2,000 the new commit gave 26.4, 27.8 and 33.2 ms, and the first of those epochs was incomplete, as was one of the release's.

## Figures with batches

These are from `driftway-lab probes` with the options shown, on real packets over loopback. The host is a virtual machine with 32 AMD EPYC
cores, shared with other work at load averages of 90 to 350. "Excess" is the reported minimum less the injected delay. Paths lose 1% of the
probes, and add 1 ms of jitter unless `--jitter-ms 0` is given.

### Accuracy and cost

| `--jitter-ms 0` and | Excess: median, 99% | CPU for each relay |
|---|---|---|
| `--relays 1000 --machines 2 --mbit 500 --one-address --window-seconds 85` | 0.07, 0.33 ms | 25 ms |
| The same with `--window-seconds 600` | 0.07, 0.19 ms | 29 ms, or 25 ms with `--no-wire` |
| That with an address for each relay | 0.04, 0.10 ms | 35 ms |
| `--relays 200 --machines 200 --window-seconds 60` | 0.04, 0.06 ms | 90 ms |

Packets and keys alone cost 15 ms a relay, by `bench/probe_bench`. A relay with 80 partners sends 150 KB an epoch and receives as much.

### Against the release

The release 5063d5a and 1ae3ac8 took turns at `run --relays 9000 --nodes 18 --seats 32 --epochs 1 --epoch-seconds 60 --warm-up-seconds 12`, on 24 of 32 quiet cores.
Beside the second, the clients' peak ran on the other 8. Its worlds were `flood`, `spread` and `flood --seed 2`, and the release's `blend`.

| | The release | Now |
|---|---|---|
| CPU for each relay and epoch on the median node, with the lab's delays | 57.8, 60.4, 59.0 ms | 30.4, 33.0, 31.8 ms |
| On the worst node | 62.4, 63.6, 62.6 ms | 35.8, 38.0, 37.0 ms |
| Excess, median | 0.18, 0.20, 0.19 ms | 0.18, 0.18, 0.18 ms |
| Excess at 99% | 0.52, 0.56, 0.52 ms | 0.57, 0.57, 0.56 ms |

All three miss the target of 30 ms.

### The probe storm

With `--storm`, every relay asks all its partners at once, 12 times, a second apart. `--restart 0.75` restarts every
machine with a quarter of the window left. Perfect probes verify 82.5% of this small network.

| `--relays 1000 --machines 100 --mbit 10 --busy 0.5` and | Excess: median, 99% | Verified |
|---|---|---|
| `--storm --window-seconds 15` | 81, 147 ms | 2.7% |
| `--window-seconds 60` | 0.9, 2.5 ms | 82.5% |
| `--window-seconds 60 --restart 0.75` | 1.6, 3.7 ms | 82.5% |

The restart needs about ten cores at once, and verifies far fewer without them.

### The storm on separate machines

```
driftway-lab probes OPTIONS --addresses IP0,IP1,... --index I --starts UNIX_SECONDS --out share.I     # On machine I.
driftway-lab probes OPTIONS --merge share.*
```

The machines' clocks must agree, and each needs a UDP port for each of its relays, from `--port` up. They first measure the real
paths for 10 s. An excess can then be negative, as a real path is at times quicker than it was measured to be. The journal has
[runs on 25 machines](probes.md#the-storm-on-separate-machines).

### Beside downloads

`bench/node/probes_beside_downloads.sh build DIR CLIENTS` puts a node with 30 of 600 relays behind a real queue of 10 Mbit/s and
100 ms, and its clients download from it throughout. These are whole nodes on a busy machine. The last row ran twice.

| Clients | That node's excess: median | 99th percentile | Verified in all | Downloads |
|---|---|---|---|---|
| None | 0.24 ms | 1.1 ms | 98.0% | |
| 60, with `http_mbit` at 5 | 0.34 ms | 2.1 ms | 98.0% | 733 |
| 60, with no limit (`bad3ac4`) | 100, 100 ms | 100, 100 ms | 88.5, 88.0% | 1,352, 1,375 |

### Floods

Colluders read one machine's traffic, and send its 30 relays equal parts of replays, forgeries and junk. The figures are
for measurements by and of those relays. As many were verified as with perfect probes.

| `--window-seconds 30` and | Packets a second that the sender reached | Excess: median, 99% |
|---|---|---|
| `--flood 1000000` | 125,000 | 0.7, 7.1 ms |
| `--flood 30000 --mbit 10 --flood-for 0.5` | 11,000, for half of the window | 0.9, 2.8 ms |
| `--flood 30000 --mbit 10` | 12,000, with gaps | 3.5, 16 ms |
