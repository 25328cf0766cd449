# A remount that renumbers inodes keeps a node from starting

Status: fixed

- **Found by** a model, with the data folder on mergerfs without `use_ino`. After each remount the node called its own folder a copy, and exited.
- **Cause.** The stamp is made of inodes and times, and the node took a wrong one for proof. A new kernel that begins to report birth times does the same.
- **Fix.** A wrong stamp is now a doubt. The node commits a quarantine for all its keys, and only then renews the stamp. So a real copy still abstains, and a sound folder loses its votes for an epoch or two.
- **Many at once.** More than f such seats would pause the log for good. So the store notes which keys were free, and `--moved` revives those until the log has freed them. `--recover` erases the note.
  A seat whose relay has left the roster is not revived, since it keeps no record of its declaration and might answer the census.
- **Not chosen.** Ignoring inodes where there are birth or change times. Some file systems report the time of the last write as both, and `cp -a` keeps that.
- **Tests.** `Doubt.*` in the simulator, `DataFolder.ACopyStartsButVotesOnlyOnItsOperatorsWord`, and `faults.store.new_inodes_everywhere_pause_the_log_until_the_operators_vouch_for_their_folders`.
