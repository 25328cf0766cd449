# An upgrade of the package started a node that had been stopped

Status: fixed

- **Found by** a model that tested the operator's tools, by reading. The old copy of a moved node could so run beside the new.
- **Cause.** debhelper's default restarts every enabled unit.
- **Fix.** The package only restarts a unit that is running, and the recipe for a move disables the old one.
- **Test.** `test_the_package_starts_no_node_that_was_stopped` in `operator.install_test` reads the script that debhelper makes. It has not been run under systemd.
