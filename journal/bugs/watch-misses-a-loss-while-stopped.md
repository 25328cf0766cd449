# A loss that began and ended while `watch` was stopped was not told

Status: fixed

- **Found by** the model that wrote `watch`. Under a daily cron job, it would have missed most losses.
- **Cause.** It compared only the newest verdict with the last that it had seen.
- **Fix.** It downloads the verdicts between them, and checks each seal, starting from the committee that it trusted before the pause. A node's history would be cheaper, but no seal covers it, and asking for it names the relays.
- **Limit.** It goes back 47 epochs, and needs a mirror that serves old ones.
- **Test.** `faults.fleet.a_loss_that_ends_while_watch_is_stopped_is_told_unless_it_is_forged`
