# A slow `fetch` overwrites a newer state

Status: fixed

- **Found by** a model that tried other projects' reported bugs on this one. The next run took the older epoch. A review found the same in `judge --state`.
- **Cause.** The last writer won.
- **Fix.** `fetch` locks the state's folder, reads the state again, merges, and then writes and prints. `judge` holds that lock from reading its state to saving it, and the C example holds one of its own.
- **Cost.** A state needs a file system on which a folder can be locked with `flock`. NFS was not tried.
- **Tests.** `a_slow_run_does_not_overwrite_a_later_state` and `studies_that_run_at_once_lose_no_epoch` in `tests/faults/client_files_test.py`. Both fail on b1e7676, and the script that found it now passes.
