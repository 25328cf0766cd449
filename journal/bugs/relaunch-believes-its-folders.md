# `relaunch` cannot see what happened after all its folders had stopped

Status: obsolete, since a restart has replaced that command

- **Known from** the project's own records. A folder that was rolled back or left behind counts toward the seats heard, so a final block can be left out.
- **Mended in part.** Every sign that the folders or the directory can hold is [used](relaunch-counts-retired-folder.md), and the summary gives the time of the stalled epoch's close.
  The loss also used to become final unseen: `inherit` passed over whatever an operator's folder held beyond the relaunch, and the manual then let the folder go. It now fails, and says to keep it.
  So one node that saw a dropped block is enough to show the loss, and a second relaunch with its folder brings the epochs back.
- **By reading,** and not tried, the state also hides from it the reports of a key [in arrears](arrears-hide-reports-from-a-returned-disk.md). With [tickets](../tickets.md) the state shows which folder speaks for it.
- **It also [asks others](relaunch-asks-nobody.md)** for a later seal, which leaves only the case in which none of them answers.
- **Why that cannot be mended.** Stop a network, and copy its folders. In one history it never runs again, and a relaunch from the copies must succeed. In the other it runs on and is stopped again, and the relaunch must refuse. Both give `relaunch` the same bytes.
  A closing signature in each folder would not part them: a key that has signed it can still go on from a backup, and dead nodes, which are why a network is relaunched, sign nothing.
- **Tests.** `RelaunchTest.CannotSeeThatAKeyMovedAfterEveryFolderHadStopped` shows the limit. `faults.inheritance.a_folder_that_went_on_after_the_relaunchs_folders_had_stopped_is_not_given_up` and `RefusesToDropATermWhoseSealAStoreFetchedAhead` show the mended parts.
