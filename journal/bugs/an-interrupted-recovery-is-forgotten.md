# A seat could vote twice after a `--recover` that did not finish, or on a word that its folder disproved

Status: fixed

- **Found by** a model, which enumerated every order of starting with each flag, moving, restoring and returning to a snapshot, with a kill at each sync. It ran on real folders, and not on a network.
- **How it showed.** Each of these left a store that lacked a vote and could cast another:
  1. A snapshot's `--recover` is killed while it checks the store, or fails on a key or a port, and the service then starts.
  2. A `--recover` is killed once it has set a damaged store aside, and `--new` follows.
  3. A backup is written over its folder, and started with `--moved` or `--never-restored`.
  4. A young node is killed, and only its `log.sqlite` is moved. That file counted no commit, so no mark was missed.
- **Fix.** `--recover` first syncs a note of doubt, which only its commit removes, and which also bars `--new` and counts in a relaunch. A stamp with more commits overrides any flag. `--new` puts one commit in the main file.
- **What no design can do.** A backup in a fresh place has the bytes of a faithful copy. A node that let neither vote would pause the log whenever over f seats move, until an operator vouched for them. So one flag must be taken on trust. Letting moved tickets count only in a pause gains nothing, since a fork needs that many seats too.
- **Cost.** After a `--recover` that was given by mistake and failed, the seats abstain for an epoch or two.
- **Tests.** `FolderHistories.*`, which reaches 40 states with tickets and 28 without, `faults.relaunch.a_folder_that_shows_that_it_was_restored_speaks_for_no_seat`, and `DataFolder.AYoungStoreThatIsMovedWithoutItsOtherFilesIsDamaged`.
