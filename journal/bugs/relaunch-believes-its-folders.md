# `relaunch` cannot see what happened after all its folders had stopped

Status: open
Known issue: `relaunch` drops sealed epochs unnoticed | It is given a key's old folder, and no given folder ran after the key moved | `RelaunchTest.RefusesIfAKeyMovedAfterEveryFolderHadStopped`

**Known from** the project's own records.

**How it showed.** A folder that was rolled back or left behind counts toward the seats heard, so a final block can be left out.

**Cause.** A folder cannot prove that its key signed nothing later.

**What was tried.** Every sign that the folders or the directory can hold is [now used](relaunch-counts-retired-folder.md), and so
are the store's own mark and any seal that a folder fetched ahead of its head. What is left cannot be mended: if a key goes on
from a copy at the same address after all the given folders have stopped, they hold the same bytes as if the network had stopped
with them. The same goes for members that start on the old genesis again. The summary now gives the time of the stalled epoch's
close, for people to compare.

[The stamp](restored-snapshot-goes-unnoticed.md) makes this rarer: a copy no longer votes without `--moved`, whose recipe deletes
the original. It cannot help `relaunch` itself, whose folders are all copies, since they are collected and published.

**Tests.** `RelaunchTest.RefusesIfAKeyMovedAfterEveryFolderHadStopped` is an expected failure.
`RefusesToDropATermWhoseSealAStoreFetchedAhead` shows a mended part.
