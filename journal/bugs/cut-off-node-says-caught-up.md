# `status` exited 0 on a node that was cut off

Status: fixed

- **Found by** a model that tested the operator's tools. Four epochs behind and with no peers, it passed until its verdict expired.
- **Cause.** `caught_up` is cleared only when a peer claims a lead, and `status` looked at little else.
- **Fix.** [An overdue epoch is a trouble](no-first-verdict-looks-healthy.md). `caught_up` keeps its meaning, since a node must go on serving its last verdict in a stall.
- **Test.** `faults.health.a_node_that_is_cut_off`.
