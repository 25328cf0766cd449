# `relaunch` still counted a folder whose key reported in the epoch of the move

Status: fixed

**Found by** a model that tried to break the fixes to the store and to `relaunch`.

**How it showed.** A node moved by copying its folder, and reported from the new place in the same epoch. The old folder counted,
and four sealed epochs were dropped.

**Cause.** The first fix passed over reports of a folder's own epoch, and in format 1 looked only at the roster's last reports.

**Fix.** Such a report counts too, and format 1 is searched for reports and lists.

**Cost.** A report that was signed outside the node takes the seat from its folder.

**Tests.** `AStoreDoesNotSpeakForAKeyWhoseReportOfThatEpochItLacks` and
`Format1Relaunch.AStoreDoesNotSpeakForAKeyWhoseListOfThatEpochItLacks`. The script that found it passes for both formats.
