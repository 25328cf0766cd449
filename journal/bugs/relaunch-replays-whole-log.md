# `relaunch` replayed one folder's whole log

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A flipped bit in an old block of the first folder stopped it, with advice to `--recover`. A year's log would
have taken hours.

**Cause.** It recomputed every epoch to get the newest state.

**Fix.** It checks the handovers, and the state against the last seal. A folder that is damaged where it is read is passed over
and speaks for no seat. One that cannot be opened is named, with no advice to start a node.

**Cost.** The standing rests on the committee's seal, and is not judged again.

**Tests.** `RelaunchTest.ReadsNoOldBlock` and `faults.relaunch.many_folders_of_which_the_first_is_damaged`. The script that found it
passes.
