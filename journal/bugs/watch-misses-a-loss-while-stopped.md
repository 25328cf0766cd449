# A loss that began and ended while `watch` was stopped was not told

Status: fixed

- **Found by** the model that wrote `watch`. Under a daily cron job, it would have missed most losses.
- **Cause.** It compared only the newest verdict with the last that it had seen.
- **Fix.** It downloads the verdicts between them, and checks each seal, starting from the committee that it trusted before the pause. A node's history would be cheaper, but no seal covers it, and asking for it names the relays.
- **Mended again.** It went back only 47 epochs, and for two minutes in all. It now goes on for as long as verdicts come. And a kill during that made it forget the old committee, which now has a file of its own.
- **And again.** A loss in a verdict that no source keeps, as with only a static mirror, went untold. The next verdict's `since` shows it, under the same seal, so it is now told without its reason. At first its return came in the same message, dated by the newest verdict, which a model found in testing that. Several losses of a relay in one gap are told as one.
- **Tests.** `WatcherTest.ARunThatBeganAmongVerdictsThatCannotBeHadShowsALoss`, `faults.fleet.a_loss_that_ends_while_watch_is_stopped_is_told_unless_it_is_forged`, `faults.watch.a_loss_is_told_that_is_older_than_the_recent_epochs`, `faults.watch.a_kill_while_it_looks_back_loses_no_message`.
