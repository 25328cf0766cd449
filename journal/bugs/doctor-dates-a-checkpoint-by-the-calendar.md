# `doctor` passed a checkpoint beyond a log whose count of epochs lags the calendar

Status: fixed

- **Found by** a model that tested the core, on real nodes.
- **Cause.** [The earlier fix](doctor-passes-a-checkpoint-beyond-the-log.md) dated the checkpoint's epoch by the genesis. After a stall or a late start it comes later.
- **Fix.** `doctor` also fails if a running node's epoch is still open and lies before the checkpoint's. Of a node that is not running it can only say so, with a warning.
- **Test.** `faults.health.a_checkpoint_beyond_a_log_that_lags_the_calendar`, and the script that found it.
