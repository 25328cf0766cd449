# A group lost a country to a column of notes, and mangled files got the decoder's words

Status: fixed

- **Found by** a model that tried about 190 forms of groups, consensuses, checkpoints, states and genesis files.
- **Cause.** Under `group,countries,note`, the row `avoid,DE,FR` is whole, so `--not-in @avoid` offered relays in France. No other form was misread. But a binary file that a shell or an editor had changed got only "a flag is neither 0 nor 1", and a consensus with bare carriage returns was called cut short.
- **Fix.** A row with countries or groups in another column is refused, but not for a "no" beside codes in capitals. The messages name the likely cause.
- **Tests.** `Groups.AreBuiltInOrTheUsersOwn`, `BinaryFault.SaysWhatTheFileIsInstead` and `faults.client_files.a_state_replaces_no_genesis_and_a_mangled_file_gets_its_likely_cause`.
