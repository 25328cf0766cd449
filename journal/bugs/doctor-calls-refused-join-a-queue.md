# `doctor` told a relay that would never be enrolled to wait its turn

Status: fixed

- **Found by** a model that tested the operator's tools. The row was only in the joiner's own directory, and `doctor` exited 0.
- **Cause.** The node's own request was counted as the network's queue, and a relay that is not enrolled was only a warning.
- **Fix.** The node counts the blocks that had room for its request and left it out. After four, the relay's summary names the committee's directories, and `doctor` fails. A restart begins that count again.
- **Test.** `faults.health.a_joiner_that_only_its_own_directory_lists`.
