# `doctor` passed an island that the network's rule rejects

Status: fixed

- **Found by** a model that tried to break the mends of the clients.
- **Cause.** It counted [the added islands](small-islands-are-outside-their-country.md) under version 1 too.
- **Fix.** `doctor` names such a claim until the network moves to version 2. `init` knows no network, and still takes it.
- **Cost.** None.
- **Tests.** `faults.released.doctor_names_an_island_that_version_1_lacks` fails without the fix.
