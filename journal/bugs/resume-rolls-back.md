# `driftway_resume` goes back to an older verdict of the same term

Status: fixed

- **Found by** a model that tested the clients. A client at epoch 3 resumed a state of epoch 1, and selected from that.
- **Cause.** Only the terms were compared.
- **Fix.** `Client::resume` keeps the later committee, verdict and date of the two. It refuses a state whose committees are not the checkpoint's, where it can tell. It cannot tell for a state that began at a later term.
- **Tests.** `ClientTest.ResumingKeepsTheLaterVerdictWhicheverSideHasIt` and `KnowsWhichCommitteesItHasFollowed`. The first fails on b1e7676, and the script that found it now passes.
