# The last epoch before a restart is never marked `late`

Status: fixed

- **Found by** a model, on real nodes.
- **Cause.** Lists took `epoch - 1` for the epoch before, and the route `epoch + 1` for the next.
- **Fix.** Both ask `Gaps`, as all of the protocol now does. `Gaps::opened_by` serves where only a seal just before will do.
- **Cost.** Members of release 0.5.0 never mark a base. If they restarted the log and no orphan says otherwise, `late` is now false where it was null.
- **Tests.** `Restart.MarksABaseThatWasSealedLate` in `tests/lab_sim/restart_test.cc`, and `ABaseIsMarkedLateByTheRecordsFirstBlockAndAnOrphanNever` in `tests/node/restarted_log_test.cc`.
