# In a stall, `history` advised an archive node

Status: fixed

- **Found by** a model. The advice stood beside the error that the log may have stalled.
- **Cause.** It was given for any missing epoch, also for those that were due but never sealed.
- **Fix.** The answer of a node that is behind comes with that error alone.
- **Test.** `test_of_several_nodes_the_fullest_answers_and_none_can_write_to_the_terminal`, in `operator.history_test`.
