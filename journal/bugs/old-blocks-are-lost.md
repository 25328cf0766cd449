# An old block is lost if all its keepers vanish

Status: open
Known issue: an old block, with its saved reports, is gone but for its seal | all its 30 or more keepers vanish within days, or it is of format 1 and the old folders are lost | `Retention.AnOldBlockGoesWithItsLastKeeper`

- **Known** from the project's own records.
- **Cause.** Five years of blocks are about nine times what a volunteer's node may keep, so most nodes drop each one. Repair needs one holder left.
- **Mended.** [Keepers who leave by the recipe](leaver-takes-the-last-copy.md), [a relaunch](relaunch-leaves-old-blocks-behind.md), and [one disk that passed for twelve](one-disk-counts-as-many.md).
- **Left.** No rule that drops blocks can survive the sudden loss of all that kept one. Archive nodes drop none.
  Blocks of format 1 have other headers, certificates and states, and would need a second set of requests and checks. That was not tried: `inherit` refuses them, and the recipe says to keep the folder.
- **The test** shows the first case only.
