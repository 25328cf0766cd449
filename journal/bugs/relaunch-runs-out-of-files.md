# `relaunch` could not open a full committee's folders

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** 255 folders gave "Too many open files".

**Cause.** Only the node raised its limit on open files.

**Fix.** `relaunch` does too.

**Tests.** `faults.relaunch.many_folders_of_which_the_first_is_damaged`. The script that found it passes.
