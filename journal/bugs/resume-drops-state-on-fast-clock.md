# One start on a fast clock drops a good state for good

Status: fixed

- **Found by** a model that tested the clients. 31 days ahead, `driftway_resume` returned 0 and kept the older checkpoint.
- **Cause.** A state that looked too old was dropped, even for a checkpoint that was older still.
- **Fix.** Age decides only when just one of the two is too old.
- **Tests.** `ClientTest.ResumingOnAFastClockKeepsTheLaterCommittee`. That fails on b1e7676, and the script that found it now passes.
