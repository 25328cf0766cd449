# One mirror's false table costs any client as much as the largest network's

Status: open

- **Found by** a model that tested [the budgets](../budgets.md). It is what [an earlier fix](a-mirrors-files-add-up.md) left.
- **What happens.** A mirror with no key sends a true seal with 250,000 made-up rows. `fetch` takes 266 MB on a network of 83 relays, and then passes the mirror over. No wrong verdict follows, but a client with less memory is ended.
- **Cause.** No seal states its table's size, and only the table's hash shows that rows are false. [A node](a-pushed-table-costs-as-much-as-the-largest.md) knows the roster, and a client does not.
- **Options, none built.**
  - A size in the statement would end it. But clients of release 0.5.0 must go on reading statements, and take no further field.
  - A client could first allow a few times the table that it holds, and more only once several sources have sent too much. An honest network that has grown looks just like a few liars, and so does any network to a new client.
  - Hashing rows as they are decoded would not need them all at once. But a delta is in columns, so no row is whole until the last column.
- **Test.** `faults.false_delta.costs_a_small_networks_client_little_for_a_false_table` is expected to fail.
