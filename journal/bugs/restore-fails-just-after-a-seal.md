# `init --restore` failed just after a seal

Status: fixed

- **Found by** one run of `faults.fleet.a_dead_machine_is_rebuilt_from_its_keys_alone` on busy cores. All four sources answered that the next epoch was not final yet.
- **Cause.** A node serves a seal a moment before it serves the state that follows it, and all nodes pass that moment together.
- **Fix.** The command asks again, three times within six seconds.
- **Test.** `faults.restore.a_machine_is_rebuilt_between_a_seal_and_the_state_that_follows_it` forces the moment with a mirror that twice lacks the state. It fails if the command asks only once.
