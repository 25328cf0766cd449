# SIGTERM took 10 to 15 s while reports were being posted

Status: fixed

- **Found by** a model that put nodes under load.
- **Cause.** Each submission waited 5 s for a driver that had stopped.
- **Fix.** Submissions give up as soon as it has, and are answered 503.
- **Test.** `DriverTest.NoSubmissionWaitsOnceItHasStopped`.
