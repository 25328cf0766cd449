# An old block is lost if all its keepers vanish

Status: limit

- **Known** from the project's own records.
- **Cause.** Five years of blocks are about nine times what a volunteer's node may keep, so most nodes drop each one. Repair needs one holder left.
- **Mended.** [Keepers who leave by the recipe](leaver-takes-the-last-copy.md), [a relaunch](relaunch-leaves-old-blocks-behind.md), [logs of format 1](format-1-blocks-stay-in-old-folders.md), and [one disk that passed for twelve](one-disk-counts-as-many.md).
- **Why the rest cannot be fixed.** The test's survivor is one volunteer's node. To get any block back from any one survivor, in whatever coding, each node must hold the whole log, and that does not fit its disk. Archive nodes do hold it.
  An erasure code would raise the number of losses that a block survives, but would then need several survivors.
- **Test.** `Retention.AnOldBlockGoesWithItsLastKeeper`.
