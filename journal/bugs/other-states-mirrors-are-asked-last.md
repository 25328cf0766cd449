# Two stale mirrors kept a client from the mirrors that its other states knew

Status: fixed

- **Found by** a model that read the client's code.
- **Cause.** Those were added to the end of a second round, which was a brief one.
- **Fix.** They get a whole round to themselves.
- **Cost.** None.
- **Tests.** `faults.client_files.the_mirrors_of_an_earlier_checkpoints_state_are_asked_if_a_later_one_has_none_that_answers`.
