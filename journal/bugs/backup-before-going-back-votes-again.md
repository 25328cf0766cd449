# A backup is not noticed if only the last release has run since

Status: open
Known issue: A seat may vote twice, which counts against f | A node goes back to 0.2.0, and a backup from just before is then written over its folder and started without `--recover` | `faults.released.a_backup_is_noticed_though_only_the_release_has_run_since`

- **Found by** a model that tested the operator's tools. It forked an epoch, on a node with 4 of 8 seats.
- **Cause.** 0.2.0 neither counts commits nor renames the stamp. So the backup's stamp has the live one's name, and is written into that file or skipped.
- **Why it stays.** The folder then has the same names, inodes, birth times and bytes as that of a node that was only stopped. Only the files' change times differ, and a `chown -R` at each start, as containers make, changes those too. 0.2.0 cannot be made to leave a trace. The network cannot tell either: see [the snapshot](cloned-node-votes-until-noticed.md). Nothing was built.
