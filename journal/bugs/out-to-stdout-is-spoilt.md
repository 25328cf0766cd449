# `--out /dev/stdout` gave a spoilt file

Status: fixed

- **Found by** a model that tested the clients: checkpoints, exports and verdicts were unreadable, with exit status 0.
- **Cause.** The command's summary went to standard output too.
- **Fix.** It goes to standard error if the file went to standard output. `genesis` and `relaunch` had the same mistake.
- **Cost.** None.
- **Tests.** `faults.client_files.out_follows_links_and_writes_into_pipes_and_descriptors` fails without the fix.
