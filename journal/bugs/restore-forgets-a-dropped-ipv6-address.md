# A rebuilt relay was unlisted when its IPv6 address came back

Status: fixed

- **Found by** a model that tested the operator's tools. The directory had dropped the address when the machine died, so the roster and the rebuilt settings lacked it.
- **Cause.** A row with one address more than the roster's did not list the relay.
- **Fix.** It now does, and `doctor` names the address that is not audited. An operator could already choose its families by its request, and clients are offered only audited addresses. `init --restore` takes both if the directory and the machine have them.
- **Tests.** `faults.restore.a_relay_stays_listed_when_the_directory_has_an_address_that_the_roster_had_lost`, and the test of `Directory::lists`.
