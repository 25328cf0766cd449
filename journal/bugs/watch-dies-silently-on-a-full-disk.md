# `watch` fell silent on a disk that was full or hung

Status: fixed

- **Found by** a model that tested the operator's tools. The hang was found by reading.
- **How it showed.** It exited at each start, and the webhook heard nothing of a machine that was dead for ten epochs.
- **Cause.** No message was sent before it was saved, and a failed save ended the program. Its lock and the hook's file needed the disk too, and it looked at the time only when a refresh had ended.
- **Fix.** `WatchFolder` does its writes, which may fail or hang without holding it up. The lock is on the folder, and the hook's file can be in memory. A message about relays that is made again from the same verdict has the same id. A verdict goes stale by the steady clock, whether or not a refresh ends.
- **The first mend went too far,** as a model that tested it showed. Two outages got one id, and a pause of `watch` itself raised `no-verdict` before the next refresh could end.
- **Cost.** While the disk is full, each run under cron repeats its messages.
- **Left.** A `watch` that cannot read its list of relays at its start, or hangs there, still tells only its standard error.
- **Tests.** `faults.watch.a_loss_is_told_from_a_full_disk_and_keeps_its_id`, `faults.watch.a_disk_that_hangs_does_not_silence_it`, `WatcherTest.TwoOutagesHaveDifferentIdsThoughNeitherWasSaved`, `faults.watch.a_pause_of_its_own_raises_no_alarm`.
