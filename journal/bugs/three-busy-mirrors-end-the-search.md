# Three slow, busy mirrors end a refresh

Status: fixed

- **Found by** a model that tested the clients. The honest fourth was never asked.
- **Cause.** After 30 s a busy reply dropped the untried sources with the retries.
- **Fix.** It drops only the retries.
- **Cost.** When all 48 sources are busy, a refresh takes about six minutes to fail, where it took 30 s.
- **Tests.** `RefreshTest.BusySourcesDoNotHideOneThatWasNeverAsked`. It fails on b1e7676, and the script that found it now passes. `SlowsDownAndGivesUpWhenAllAreBusy` expected the end after 31 s. It now bounds the requests in those 31 s more tightly, and expects each source to be asked once.
