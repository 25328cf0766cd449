# The speed of the verdict

At `3da2d03`, `schedule` and `judge` took 0.72 s for 9,000 relays against a goal of 0.5, and 12.4 to 13.1 times that for 90,000
against a bound of 12. The release's figures are in [first-release.md](first-release.md#schedule-and-verdict).

| Three runs each, in turn on a quiet machine | 9,000 relays | 90,000 | Ratio |
|---|---|---|---|
| `3da2d03` | 0.96, 0.89, 0.92 s | 10.2, 11.5, 10.6 s | 10.7, 12.9, 11.6 |
| `8b076a3` | 0.49, 0.52, 0.50 s | 4.9, 5.2, 5.0 s | 10.0, 10.1, 9.9 |

That machine was slower than the one that gave 0.72 s. The same program varies by a third between such machines and hours, and the old
ratio was not always over 12.

## Why ten times the relays took thirteen times as long

The work grows in step with the relays, but at 90,000 the arrays that are read in no order no longer fit in a core's cache. These are
the counts of `judge` under `valgrind --tool=cachegrind --LL=1048576,16,64`, on the files of `bench/studies/time.sh`.

| Commit | What changed | Billion instructions: 9,000 | 90,000 | Million misses: 9,000 | 90,000 |
|---|---|---|---|---|---|
| `3da2d03` |  | 5.5 | 52.7 | 8.4 | 238 |
| `45e001a` | Ballots that are wholly for a claim are only summed. Land that cannot change a region is skipped. The schedule sorts its picks by rank first. | 4.3 | 40.2 | 7.7 | 156 |
| `d415f57` | Ids are looked up in batches, and what is read in no order is smaller. | 4.3 | 40.9 | 7.0 | 135 |
| `4067c89` | Small costs in the schedule and the regions. The heap keeps what is freed. | 4.2 | 39.9 | 7.0 | 131 |
| `b6b1eb1` | A vote is counted again only if a witness's voice changed. | 3.8 | 36.1 | 6.8 | 130 |
| `6e6d80d` | Relays are judged town by town. | 3.9 | 36.6 | 7.5 | 134 |

Changes to the rule lie between these commits, and add work of their own. The misses grew 28 times, and now grow 18 times. The last
step shows no gain here, and we did not time it alone. This model has one small cache and no prefetching, so a pass in order costs
as much as one in no order. The machine has no hardware counters.

## What is left

`callgrind` counts 3.5 billion instructions for `judge` at 9,000 relays, at `8b076a3`. No function has more than a tenth of them.

| Part | Share |
|---|---|
| Reading the CSV files, which a node does not do | 26% |
| Disputes, with their own counts of the vote | 16% |
| Positions, and the countries that remain possible | 16% |
| The five rounds of the vote | 11% |
| The schedule | 7% |
| The ruling on sides | 6% |
| Laying out the evidence | 6% |

We suspected the loops over all pairs of towns, in the trial of sides and in the disputes. With 90,000 relays, `perf` gave each
of them under 0.3%. That was under `blend`. The attacks that scatter claims, `countries` and `empty-places`, take no longer in all.

## What we tried, and left

Each was timed on a quiet machine, `schedule` and `judge` together, at 9,000 relays unless stated.

| Option | Median | Without it | Finding |
|---|---|---|---|
| Link-time optimisation | 0.52 s | 0.50 s | No gain. |
| `-march=x86-64-v3` | 0.49 s | 0.50 s | Not worth a second build, or a program that older processors cannot run. |
| [Guess each row's relay](verdict-speed/guess.patch) from a table of hashes, a fifth the size. `judge` at 90,000. | 4.56 s | 4.73 s | Within the noise. Looking up ids is still what grows most: 3 times as much for each row at 90,000, on a busy machine. |
| Drop `prepare_heap` from the study commands | 0.56 s | 0.50 s | It stays, for the goal. The ratio is about 10 either way. |
| Keep freed memory, but ask for no huge pages | 0.54 s | 0.50 s | Two thirds of the gain is the huge pages. |

## The cohort rule, on a quiet machine

These are seconds for `schedule` and `judge` together, on one core, with the files of `bench/studies/time.sh` at 1ae3ac8.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 9,000 relays | 0.55 | 0.45 | 0.57 |
| 90,000 relays | 5.73 | 5.50 | 5.55 |
| The ratio, which should be at most 12 | 10.4 | **12.2** | 9.7 |

Taking turns at 9,000 relays, twice in each of three turns, the release 5063d5a took 0.48, 0.48, 0.49, 0.48, 0.49 and 0.48 s, and
1ae3ac8 took 0.49, 0.47, 0.49, 0.45, 0.46 and 0.51 s. Each judged its own default world. The medians of all runs at 1ae3ac8 give a ratio of 11.3.

## Threads

With 90,000 relays, judging again after the decision was the longest step of the wait, and it used one core. No function has over a sixth of it, so there was no one thing to make cheaper.
The loops over relays and over cohorts now run on a node's `worker_threads`. These are three runs each of `audit_bench`, in turn on a quiet machine, in ms.

| | 9,000 relays | 90,000 |
|---|---|---|
| Before | 237, 238, 247 | 2,778, 3,101, 2,764 |
| One thread | 247, 247, 229 | 2,754, 2,651, 2,584 |
| Two, the default | 167, 169, 163 | 1,695, 1,728, 1,589 |
| Six | 104, 96, 91 | 1,115, 1,083, 1,027 |

About 0.75 s stays on one thread: forming the cohorts, where each relay's move depends on the last, and renumbering by town. We took the lab's twenty lines around `std::async` and not oneTBB or OpenMP, whose
packaged runtimes ThreadSanitizer cannot see into. We did not build with either. Judging only what a second report changes was not tried: one pair can move a cohort, so it would be a second rule to keep identical.
