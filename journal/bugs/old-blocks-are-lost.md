# An old block is lost if all its keepers vanish

Status: limit

- **Known** from the project's own records.
- **Cause.** Five years of blocks are about nine times what a volunteer's node may keep, so most nodes drop each one. Repair needs one holder left.
- **Mended.** [Keepers who leave by the recipe](leaver-takes-the-last-copy.md), [a relaunch](relaunch-leaves-old-blocks-behind.md), [logs of format 1](format-1-blocks-stay-in-old-folders.md), and [one disk that passed for twelve](one-disk-counts-as-many.md).
- **Why the rest cannot be fixed.** The test's survivor is one volunteer's node. To get any block back from any one survivor, in whatever coding, each node must hold the whole log, and that does not fit its disk. Archive nodes do hold it.
- **The promise Saved holds.** A saved report must survive any crash or restart, and those lose no disk. A node drops a block only on the word of 12 of its keepers, and never one of its own share.
- **The margin** against lost disks is a choice. These are binomial sums for the worst case that was simulated: 300 nodes, of which 255 are honest and each keeps a tenth, after five years. The code has four pieces to a block, in the same room.

  | Honest disks lost before any repair | Blocks lost, of 43,800 | With an erasure code |
  |---|---|---|
  | A third | 0.001 | Under 10⁻²⁴ |
  | Half | 0.09 | Under 10⁻¹⁵ |
  | Three quarters | 69 | 0.0004 |

  So a code would gain only after losses that stop the log itself, and one archive node that survives covers those. It was not built: no node could then serve or recompute an old epoch from its own disk.
- **Test.** `Retention.AnOldBlockGoesWithItsLastKeeper`.
