# An old folder in quarantine took the seat from the current one

Status: fixed

**Found by** a model that tried to break the fixes to the store and to `relaunch`.

**How it showed.** `relaunch` refused enough sound folders once it was also given one that had been given up in quarantine long
before.

**Cause.** The first fix let any quarantine of a key overrule every other folder, since one that is catching up after a loss is
behind too.

**Fix.** A folder that is behind, and sealed its last epoch earlier by the clock, overrules nothing.

**Tests.** `AQuarantineInAFolderThatWasGivenUpLongAgoTakesNoSeat`. The script that found it passes.
