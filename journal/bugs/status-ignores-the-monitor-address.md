# A node without `local_http` was said not to be running

Status: fixed

- **Found by** a model that ran a fleet on one machine. `status`, `doctor` and `explain` could not ask a node that served all they need at `monitor_http`.
- **Fix.** They use that address if there is no local one.
- **Test.** `faults.fleet.a_node_with_no_local_address_is_asked_at_its_monitor`
