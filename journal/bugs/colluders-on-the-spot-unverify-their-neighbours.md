# Escorts keep an honest newcomer out

Status: open
Known issue: An honest newcomer is not verified, though other towns can place it | Colluders who find it slow are much of its town | Newcomers.AreNotCarriedInOrKeptOutByEscorts

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** Their far newcomers get all the town's newcomers doubted, and one that most of the town finds slow is refused whatever other towns say.
- **Tests.** `Newcomers.AreNotCarriedInOrKeptOutByEscorts`.
