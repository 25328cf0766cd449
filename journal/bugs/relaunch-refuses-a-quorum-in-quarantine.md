# `relaunch` refused the very states that need it

Status: fixed

**Known from** the project's own records.

**How it showed.** With three of four seats in quarantine the log pauses, and `relaunch` said that it takes two seats and had one.
Likewise with two thirds of the seats gone, or on a network that had moved to unknown rules.

**Cause.** It had no way to go on without ruling out a later block.

**Fix.** It still refuses, but names the first epoch in doubt. `--accept-loss-from` with exactly that epoch goes on, and the
summary says what may be lost. Unknown rules matter only if a block must be judged. Silent witnesses are left out through the
directory. The last two cases were not run.

**Cost.** Whatever was sealed from that epoch on is given up, by the operators' own act.

**Tests.** `faults.relaunch.a_network_with_a_quorum_in_quarantine_goes_on_once_the_loss_is_named`, which fails on the release, and
`GoesOnWithTooFewSeatsOnlyIfTheLossIsNamed`.
