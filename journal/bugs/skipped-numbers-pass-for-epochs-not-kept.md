# Numbers that a restart skipped pass for epochs that a node does not keep

Status: fixed

- **Found by** a model that ran `explain` and `export` after a restart. Both suggested that another node might have those epochs.
- **Cause.** An explanation did not say why its history has a gap. `export` told of the restart only after its search for an orphan had succeeded.
- **Fix.** The explanation has the field `skipped`, and `export` and `recompute` say first what they are looking for.
- **Test.** `check_audit` in `tests/faults/restart_test.py`.
