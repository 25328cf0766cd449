# `init --restore` cannot work once the log has stood still for 30 days

Status: fixed

- **Found by** a model that shifted the programs' clocks in a stall. `init --restore` asked for a new checkpoint, and `checkpoint` could make none, since it dates one by the last seal.
- **Cause.** It held the checkpoint to a client's limit of age, which nobody can meet in such a stall.
- **Fix.** It takes an older checkpoint if no source shows a younger verdict, and most of them show the same last seal. Old keys may have leaked, so it then writes no `checkpoint` setting. The node starts only on its operator's dated line, as any node in such a stall does.
- **Not chosen.** Letting `checkpoint` date its file by the clock would lengthen every client's trust in an old committee.
- **Tests.** `test_a_machine_is_rebuilt_in_a_stall_of_over_30_days` and `test_an_old_checkpoint_restores_nothing_while_the_log_goes_on` in `tests/faults/restore_test.py`.
