# A killed `init --fleet` can leave a moved relay's key in its old folder

Status: fixed

- **Found by** a model that killed `init` at each write.
- **What happened.** A relay moves to another machine, and its key's file has a name of the operator's own. `init` is killed after it has changed the settings, and before it removes the old copy. A second run leaves that copy. The move itself is whole, and no key is lost.
- **Cause.** Only the old settings said that the file was this relay's. Without them, `init` looks only under the usual name.
- **Fix.** Before any settings change, `init` leaves a link to that file, `keys/ID.key.moved`. A later run follows it, and removes the file if it still has the moved key. To remove any file with that key would have taken an operator's backups too.
- **Test.** `faults.fleet.a_moved_key_leaves_its_old_folder_though_the_first_run_is_killed`.
