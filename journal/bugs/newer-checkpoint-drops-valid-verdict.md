# A checkpoint of a later term set a valid saved verdict aside

Status: fixed

- **Found by** a model that tested the clients. With a renewed checkpoint and no mirror in reach, `fetch` exited with 1.
- **Cause.** An earlier committee signed that verdict, and neither file has the handover. Offline, a true state cannot be told from one that stems from [a forged checkpoint](bad-checkpoint-outlives-its-use.md).
- **Fix.** `checkpoint` names the earliest committee whose last verdict is still valid, if that is under a day old and every node shows the same. So the state needs no handover.
- **Tried.** To list the earlier committees in the file would break every reader that follows formats.md, and only for checkpoints of a term's first hours.
- **Cost.** Such a checkpoint is trusted for up to six hours less. One that an earlier release made still has the fault, for those hours.
- **Tests.** `faults.client_files.a_renewed_checkpoint_leaves_an_offline_client_its_valid_verdict` and `RenewalTest.NamesAnEarlierCommitteeWhileClientsMayHoldAValidVerdictOfIts`.
