# A killed `init --fleet` can leave a moved relay's key in its old folder

Status: open

- **Found by** a model that killed `init` at each write.
- **What happens.** A relay moves to another machine, and its key's file has a name of the operator's own. `init` is killed after it has changed the settings, and before it removes the old copy. A second run leaves that copy. The move itself is whole, and no key is lost.
- **Cause.** Only the old settings said that the file was this relay's. Without them, `init` looks only under the usual name.
- **Not done.** It could remove any file that has the same key, but that would remove an operator's backups too. It would need a note of what it is about to remove.
- **Test.** `faults.fleet.a_moved_key_leaves_its_old_folder_though_the_first_run_is_killed`.
