# Syncs of a few seconds made an epoch miss its ten minutes

Status: fixed

- **Found by** a model, on real nodes. With syncs of 5 s the seal took 684 s, and with 6 s it never came.
- **Cause.** Views grew by a second each, whatever the disks showed.
- **Fix.** [A view lasts five measured rounds](../view-timer.md).
- **Tests.** `VerySlowDisks` and `ViewTimerTest`.
