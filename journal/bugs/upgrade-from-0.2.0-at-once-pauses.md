# A network of 0.2.0 pauses if its nodes all upgrade at once without `--moved`

Status: limit

- **Found by** a model that tested the operator's tools.
- **How it showed.** Four nodes installed the new release together, and the log stayed paused. The changelog said that keys abstain only "for an epoch or two".
- **Cause.** A store of 0.2.0 is in doubt, and its keys wait for a block that then needs their votes.
- **Why the node cannot tell.** 0.2.0 counts no commits, so a backup that is copied over the folder has the same bytes, inodes and times as a node that sat idle until then. Trusting both has already forked an epoch once. So it takes the operator's word.
- **Mended in part.** The upgrade steps now say so. `status` and `doctor` fail at once, and name `--moved`.
- **Tests.** `faults.released.a_store_without_a_stamp_starts_and_does_not_vote_unasked`.
