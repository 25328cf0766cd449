# A disk that comes back and skips ahead may find no sign that its key ran elsewhere

Status: fixed

- **Found by** a model, by reading. It had been filed with [a clone](cloned-node-votes-until-noticed.md), which is a limit. This is not.
- **Cause.** A node that skips never reads the other disk's nonce, and goes by its keys' last reports. The other disk may have been freed and have voted without a saved report. A second `--new` for a founder's key that has voted, but has no saved report yet, is the same case.
- **Why version 2 keeps it.** The state of version 2 holds nothing else about a key. Holding every key back after a skip would [pause the log](skip-pauses-the-log.md) far more often.
- **Fix.** Version 3 removes it. With [tickets](../tickets.md) the state names the other disk, so the old one abstains however far it skips. `Tickets.HoldBackADiskThatSkipsThoughTheOtherLeftNoReport` shows that.
  `faults.tickets.an_old_disk_that_returns_and_skips_abstains_though_the_other_left_no_report` shows it on real processes.
