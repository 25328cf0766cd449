# The next refresh is named for after the verdict has expired

Status: fixed

- **Found by** a model that tested the clients. After a failed refresh late in a verdict's life, and a year ahead on a slow clock.
- **Cause.** `next_refresh` looked only at when the successor was due.
- **Fix.** It names a time before the expiry, and a quick retry whenever the verdict cannot be used.
- **Tests.** `RefreshTest.NamesARefreshBeforeItsVerdictExpiresAndSoonOnASlowClock`. That fails on b1e7676, and the script that found it now passes.
