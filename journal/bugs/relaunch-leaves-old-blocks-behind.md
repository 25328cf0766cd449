# Old blocks were not copied after a relaunch

Status: fixed

- **Known** from the project's own records.
- **Cause.** Five years of blocks are about nine times what a volunteer's node may keep, so most nodes drop each one, and repair needs one holder left. After a relaunch the old blocks stayed in folders that no running node served or repaired.
- **Fix.** `inherit`, a step of the relaunch, copies a folder's epochs into the new store, under epoch numbers that the new log never reaches. The same requests serve them, and the same code shares them out, by the new roster, also over further relaunches.
  Each node first fetches the old genesis and last block, which the new genesis names, and the handovers from there. So it checks an old epoch as it would one of its own log.
- **Cost.** One more message and one more table. Old epochs count toward a node's 16 GB. After a relaunch whose log nobody has inherited, each node sends 32 small requests an epoch in vain. `export --node` does not reach these epochs: `--data` does.
- **Tests.** `test_old_blocks_outlive_two_relaunches_and_every_folder_that_held_them`. In two runs of 15 real nodes and a follower, the follower alone inherited, handed the epochs on and then dropped them.
