# The log stopped if all nodes changed their peer port within one epoch

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** Nodes dial the roster's port, the directory has none, and a new port needs a block.
- **Fix.** Until the log has its new port, a node tries that port too on peers that are gone from theirs.
- **Left.** If every node moves at once, each to another port, none can know where the others are, and the operators must name one in `seeds`.
  Listening at the old port too was rejected: a port is usually changed because something else needs it.
- **Tests.** `test_all_move_to_one_new_port`, and `test_all_move_to_different_ports_and_one_is_named_as_a_seed` for the way out.
