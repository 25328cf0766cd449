# One passing read error made a node ignore a good directory

Status: fixed

- **Found by** two models, which tested the node from outside and under load.
- **Cause.** A version was marked as read before it had been.
- **Fix.** A file that cannot be used is tried again each second, and the log warns only when the cause changes.
- **Test.** `faults.directory.a_change_is_read_once_descriptors_are_to_be_had_again`.
