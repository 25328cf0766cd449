# `fetch --state` overwrote a genesis file

Status: fixed

- **Found by** a model that gave each of the client's options the wrong file.
- **Cause.** One reader takes a genesis, a checkpoint or a state, and the run then saved its state there. A node that shared the file could not start again.
- **Fix.** The command and the libraries refuse that.
- **Test.** `faults.client_files.a_state_replaces_no_genesis_and_a_mangled_file_gets_its_likely_cause`
