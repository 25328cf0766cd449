# A network of 0.2.0 pauses if its nodes all upgrade at once without `--moved`

Status: limit

- **Found by** a model that tested the operator's tools.
- **How it showed.** Four nodes installed the new release together, and the log stayed paused. The changelog said that keys abstain only "for an epoch or two".
- **Cause.** A store of 0.2.0 is in doubt, and its keys wait for a block that then needs their votes.
- **Why the node cannot tell.** 0.2.0 counts no commits, so a backup that is copied over the folder has the same bytes, inodes and times as a node that sat idle until then. Trusting both has already forked an epoch once. So it takes the operator's word.
- **Tried, and it forked.** No seat votes before its epoch closes, so [a patch](../upgrade-from-0.2.0/trust-by-time.patch) trusted a store that was last changed before the close of its open epoch. [Two trials](../upgrade-from-0.2.0/trials.patch) ran once each on real nodes of 0.2.0.
  With the patch, four nodes that upgraded at once went on. But when fast clocks had closed an epoch early, and a backup with two of four seats was then restored, that epoch got two blocks. Without the patch the first paused, and the second did not fork.
  No clock may bear on safety, and the files hold no other evidence.
- **Mended in part.** The upgrade steps now say so. `status` and `doctor` fail at once, and name `--moved`.
- **Tests.** `faults.released.a_store_without_a_stamp_starts_and_does_not_vote_unasked`.
