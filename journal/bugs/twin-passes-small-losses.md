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
| 2 relays lost | **2, 0** | **15, 8** | **5, 0** | 24, 100 |
| 3 | 3, 16 | 20, 55 | 9, 92 | 52, 100 |
| 5 | 18, 82 | 58, 100 | 78, 100 | 95, 100 |
| 7 | 87, 100 | 93, 100 | 98, 100 | 100, 100 |
| 10 | 99, 100 | 100, 100 | 100, 100 | 100, 100 |
| 1 liar let in | 0, 1 | 0, 6 | **1, 0** | **1, 0** |
| 2 | 30, 98 | 45, 99 | 3, 99 | 21, 98 |
| 3 | 33, 100 | 62, 100 | 4, 100 | 21, 100 |
| 4 | 100, 100 | 100, 100 | 94, 100 | 97, 100 |

In the bold cells the loss is far inside the controls' bounds too, and they trip only together with chance. The twin still skips the epochs that the run left incomplete.

**False alarms.** None in 30 records, but the bounds were shaped on those, so only later campaigns measure them. Controls fail two `third` runs that no twin differs from, its `control` among them.

A first form held every relay to the tighter bounds, and failed two runs, each for one epoch of the same disputed town of five. One was `liars-control`, which has no fault, in an epoch short of CPU.
The other was `liars-everything`, with a charge of 1.006 and joiners that the twin lacks. Twins lose that town in other epochs, so relays that twins judge now one way and now the other kept the bound of five, as controls excused them too.
That excuse at first covered liars too, which neither alarm called for. They have the tighter bound again. The table was taken with the excuse, and no campaign was judged again.
