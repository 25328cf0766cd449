# The comparison with a run's twin passed losses that controls sometimes caught

Status: fixed

- **Found by** a model that checked [that comparison](campaigns-fail-by-chance.md), and mended by another.
- **Cause.** Five lost relays or three liars in one epoch were inside its bounds. Each finding needed only one of 32 twins. And the twin had the run's pairs, so harm that came through those cancelled out.
- **Fix.** [The bounds](../../lab/history/README.md#the-checks) are tighter, one twin must explain the whole run, and the run is also held against a twin that draws its own pairs.
- **Tests.** `TwinTest` in `accuracy_test.py`, and `TwinTest.WithItsOwnPairsIsSparedWhatAFaultDidToTheRuns`, whose planted harm the first twin shares and the second does not.

[planted_losses.py](../history-check/planted_losses.py) plants losses in the real records of the campaign on 5784e13. Its controls are twins of the other runs, judged by the last release's comparison.
Percent caught, by controls and by twins, in 1,000 trials each:

| Planted | `liars`, one epoch | For good | `third`, one epoch | For good |
|---|---|---|---|---|
| 2 relays lost | **2, 0** | **12, 0** | **5, 0** | 25, 100 |
| 3 | 4, 20 | 16, 56 | 9, 100 | 53, 100 |
| 5 | 22, 99 | 58, 100 | 79, 100 | 95, 100 |
| 7 | 85, 100 | 92, 100 | 98, 100 | 100, 100 |
| 10 | 100, 100 | 100, 100 | 99, 100 | 100, 100 |
| 1 liar let in | 0, 0 | 0, 0 | **1, 0** | **1, 0** |
| 2 | 32, 100 | 44, 100 | 3, 100 | 22, 100 |
| 3 | 35, 100 | 58, 100 | 4, 100 | 21, 100 |
| 4 | 100, 100 | 100, 100 | 93, 100 | 96, 100 |

In the bold cells the loss is far inside the controls' bounds too, and they trip only together with chance. The twin still skips the epochs that the run left incomplete.

**False alarms.** Of those 24 records, three fail in their whole epochs. Two show bugs in the rule. The third is `liars-control`, which has no fault of its own: five relays of a disputed town were lost for one epoch,
in which the nodes were short of CPU and skipped 19,163 bursts, and a seventh relay dissented. That is [starved probes](starved-probes-cost-verdicts.md), and it passed the earlier bounds.
Controls fail two `third` runs that no twin differs from, its `control` among them. The new bounds were chosen on these records, so only later campaigns measure their false alarms.
