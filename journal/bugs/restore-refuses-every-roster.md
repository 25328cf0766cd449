# A dead machine could not be rebuilt under version 3

Status: fixed

- **Found by** a model that followed the manual. `init --restore` said of every mirror that its roster was not the sealed one. No release had the fault.
- **Cause.** It hashed the state's bytes by itself, in the old way. Version 3 hashes a state through an index of its parts.
- **Fix.** It calls `State::hash`.
- **Test.** `faults.fleet.a_dead_machine_is_rebuilt_from_its_keys_alone`
