# `checkpoint` on a slow clock takes an expired genesis on a stranger's word

Status: fixed

- **Found by** a model that tested the clients. Ten days slow, it took a genesis of 35 days from one plain host.
- **Cause.** It never compared the bundle's date with the clock, as `fetch` does.
- **Fix.** Both call `check_clock`. It still takes an expired verdict, since a stalled network must be able to give a checkpoint, and it prints how long that lasts.
- **Tests.** `RenewalTest.ASlowClockDoesNotMakeAnOldCommitteeYoung`. That fails on b1e7676, and the script that found it now passes.
