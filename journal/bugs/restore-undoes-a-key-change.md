# A rebuild during a change of key restored the retired one

Status: fixed

- **Found by** a model that tested the operator's tools. The relay stayed unlisted, and `doctor` advised listing the old key again.
- **Cause.** `init --restore` went by the roster alone.
- **Fix.** It reads the directory too, which the manual now puts in place first. `doctor` names the listed key.
- **Left.** If the directory is missing, or has yet to list the new key, nothing says whose that is. It is then named and left out. The finder's script copies the directory afterwards, and passes only in the manual's new order.
- **Test.** `faults.restore.a_change_of_key_that_was_under_way_is_restored`.
