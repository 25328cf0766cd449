# A backup is not noticed if only the last release has run since

Status: open
Known issue: A seat may vote twice, which counts against f | A node goes back to 0.2.0, only its store's files are written over from a backup, as by `rsync --inplace`, and it is started without `--recover` | `faults.released.a_backup_is_noticed_though_only_the_releases_files_are_written_over`

- **Found by** a model that tested the operator's tools. It forked an epoch, on a node with 4 of 8 seats.
- **Cause.** 0.2.0 neither counts commits nor renames the stamp. So the backup's stamp has the live one's name, and is written into that file or skipped.
- **Mended in part.** The stamp's name now also holds the inodes and birth times of the store, of its write-ahead log, and of a symbolic link. A tool that replaces what has changed gives one of the first two a new one, and a tool that writes into every file has to make the link anew.
  After 0.2.0's own program had run and been stopped or killed, `cp -a`, `cp -r`, `tar -x` with and without `--overwrite`, and `rsync -a` followed by `chown -R` were all noticed. A plain upgrade, `chown -R`, `chmod -R` and a check with `sqlite3` raised no alarm.
- **Cost.** Two more entries in `stamp/`, and up to five more syncs at a start. Whatever gives `log.sqlite` another inode now needs `--moved`.
- **Open.** A restore that leaves the link alone and writes into the store's files: `rsync --inplace`, or `cp` of just those files, or of a backup that followed the link. Also one that only empties the log and gives it today's date, as `rsync -r` did after a kill, since that is what `sqlite3` leaves. By reading, the same holds between an upgrade and its first commit.
- **Tried.** The one file that 0.2.0 can be made to delete is a hot `log.sqlite-journal`, which a restore could only bring back with a new birth time. Its node did delete one. But beside it, its `doctor` and `node --recover` failed with "attempt to write a readonly database", which leaves a plain start as the only way on for a node that must not vote.
  Change times were not built: a `chown -R` at each start, as containers make, moves them too.
- **Tests.** `faults.released.a_backup_is_noticed_though_only_the_release_has_run_since` and `StoreTest.ARestoredFileIsNoticedThoughNoCommitWasCounted` show the mended part.
