# `status` and `doctor` were content while seats abstained

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** Two of five disks were replaced in turn, each once the tools had exited with 0, and the log paused. In that pause `status` exited with 0 until the deadline. As CSV it also passed edited settings.
- **Cause.** `status`, its table and `doctor` each had their own list of checks.
- **Fix.** All three use `LocalNode::require_health`, which fails while the node is behind or a seat abstains. A pause is a trouble at once.
- **Cost.** `doctor` exits with 1, where it warned, until a node that has just started has caught up.
- **Tests.** `faults.restore.no_tool_is_content_with_a_machine_whose_seat_abstains`, `faults.restore.a_pause_is_a_trouble_on_every_node_before_the_deadline`, `faults.health.any_edit_that_the_node_does_not_run_with`.
