# Tests that were changed with the bug fixes

A test that is wrong may be replaced only by one as strict. A model that wrote none of these changes read each one's diff.
It judged by reading, and planted no bug to try them.

## As strict, or stricter

| Test | Change, and why it is no looser |
|---|---|
| `faults.health.readiness_is_not_announced_without_the_peer_port` | Its second start has `--new`. The fault, the limits and the three assertions are the same, and it now also fails if the first start leaves a store. |
| `RefreshTest.SlowsDownAndGivesUpWhenAllAreBusy` | It ends at exactly 4 minutes, where it took 5 to 6. It no longer demands that all 48 are asked, which was the bug. |
| `RenewalTest`, `MirrorsTest.checkpoint_of` | Later clocks in the set-up. `socks5` and `socks4` now count, and the test checks that they resolve names remotely. |
| `faults.client_files`, `operator.fetch_test` | They demand a refusal where they allowed a verdict. |
| `history.verifier_test`, `lab/history/ledger.py` | The first is still exact, against the table. The second holds `margin` under diagnostics as it does without. |
| `SetClock`, `ExplainTest`, `HttpServerTest.AsksAgain…`, `MonthlyCapTest`, `IndexFile.IsKept…` | The same limits, on processor time, wakes and a steady clock. The test that let a judging go uncharged now demands the charge. |
| `SealedLog.ANodeThatLacksAnEpoch…` | Still exact, for a longer window. |
| `CatchingUp.EveryNodeServesTheLatestThroughAStall…`, `LatestWatch` | The first asserted an unsound rule, and has a test of the opposite beside it. The second excuses less. |
| `Cutoff.ClocksThatAllStepForward…` | It asserted the loss, and now asserts that there is none. Three others restart their nodes to get the early close that they start from. |
| `SwitchToTickets.CostsANodeThatMustSkipIt…`, `Quarantine.ANodeWhoseRelaysHadAllLeft…` | They take a block away to force the skip. The assertions are the same. |
| `faults.two_releases`, `faults.released`, `tests/outside` | They name the new releases, and excuse the last one from less. A relay that changes its key may be unlisted. |
| `RelaunchTest`, `operator.fleet_test`, `files_test` | Five stores for the new bar, an address for each machine, and a type. Another model checked these three. |
| `Arena/BuiltIn` | Two worlds are no longer excused. |

## Looser

Each is the cost of a fix, and not a wrong test put right.

| Test | What it no longer demands |
|---|---|
| `RefreshTest.OnASlowLineJunkThatLeads…` | That it succeed with the default timeout. That case is [an open bug](bugs/junk-uses-up-a-slow-line.md). |
| `Schedule3.AStandingIsSmall` | 170 bytes. It allows 172. |
| The simulator's `close_is_due_at` | A prompt close of an epoch that slow clocks opened. It may run its planned length. |
| The simulator's `has_lost_sight_of` | That a sound key stay out of quarantine after a skip over epochs without tickets. |
| The simulator's check of outside senders' reports | Its author calls it looser. Nobody else has judged it. |
| The simulator's sweep | A switch to version 4 where colluders could hold over f seats of its committee, which is outside the promises. Five seeds of 400 passed only after this change and that to `close_is_due_at`. |
| `Following.AWriterThatNeverEndsItsLastLineCanBan` | That such a writer can ban its last rows, which is what a cut looks like |
