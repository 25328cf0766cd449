# A node that is short of time or CPU leaves honest relays unverified

Status: open
Known issue: Partners go unasked, or look far away, so honest relays lose that hour's verdict. If most nodes are short, more false claims can pass | A node starts in the last seconds of the probing, or lacks CPU | `LateStart.InTheLastSecondsLeavesEveryPartnerATime`

- **Known from** the project's own records ([starved-probes.md](../starved-probes.md)): mass restarts with no spare cores verified 58 to 69%.
- **Cause.** A time needed 12 turns, a relay asks at most 400 questions a second, and an answer that waits for CPU cannot be told from a far one.
- **Mended.** A node that has no time for 12 turns gives every partner what fits, and reports a pair from 4 on. No partner has a say in that, so none can make itself "not asked". `LateStart.LeavesEveryPartnerATime` was the expected failure.
- **Measured** with `driftway-lab run --family spread --seats 16 --epochs 3`, in epochs too short for the large nodes' `probes_per_second`, once for each seed, on a busy machine:

  | Cluster | Seed | Verified before | After | Accepted before | After |
  |---|---|---|---|---|---|
  | `--relays 900 --nodes 12 --uneven --epoch-seconds 20` | 1 | 94.0 to 95.0% | 94.6 to 95.0% | 6.6% | 5.1% |
  | The same | 2 | 88.0 to 91.6% | 92.2 to 93.4% | Up to 1.4% | 0% |
  | The same | 3 | 87.5 to 88.0%, and one incomplete | 80.4 to 82.9% | 2.2 to 10.2% | 0% |
  | `--relays 800 --nodes 5 --epoch-seconds 16` | 1 | All incomplete | 88.4 to 89.6% | | 0% |

  With no shortage those worlds verify 92.4 to 95.5%, but the third 83.4 to 84.9%. Only the first then accepts any, 5.1%.
- **Short of CPU,** with `--relays 900 --nodes 12 --epoch-seconds 16 --epochs 4` pinned to shared cores, for five seeds. "Excess" is accepted beyond what that world accepts with no shortage.

  | Cores | Complete before | After | Worst excess before | After |
  |---|---|---|---|---|
  | 2 | 6 of 20 | 20 of 20 | 3.5% | 0% |
  | 1 | 0 of 20 | 8 of 20 | | 6.3% |

  So an epoch that is only just complete can accept more false claims, with either build. That now takes about twice the shortage, where the epoch used to be incomplete.
- **Cost.** Such a node's times are a little longer, and a partner that misses 4 turns is silent for it. It probes on into the overtime, so its reports leave later. A node with time enough is unchanged.
- **Left.** With no time for 4 turns, some partners still go unasked. And an answerer that lacks CPU still looks far away. Only it could say how long it held a question, and a liar would use that to look near.
  Taking a short series only if its quickest answers agree would let a partner make itself "not asked".
- **Three tests changed with the mend,** and their older forms fail. They demanded "not asked" after 4 to 11 turns, which is this bug. They now demand it under 4.
  Their workloads still run, the late start at 40 s in `NotAsked.IsSaidOfNobodyWhileTheFewestTurnsFitTheRate`. `Asker.TakesTwelveFreshSamplesAcrossTheWindow` holds a node with time enough to 12.
