# A node that had lost nothing went into quarantine when it skipped ahead

Status: fixed

- **Found by** the simulator's sweep on 5784e13: `simulate --seeds 105161`, one seed of 6,000.
- **How it showed.** Node 0 asked for new addresses in epoch 2, and was killed just after its close. It started 11 minutes later at yet others, with its disk whole, skipped to epoch 5, and at once held back both of its seats. That costs votes, and no safety.
- **Cause.** That of [the undone move](undone-move-quarantines-a-member.md). The roster had the addresses that the node had asked for, which were neither the last that it had seen there nor those in its settings. It took them for another node's.
- **Fix.** 62ef72b. With only that check applied to 5784e13, the seed runs the same way up to the skip, and then every promise holds.
- **Test.** `ChangeAnAddress.AMemberThatSkipsTheBlockOfItsMoveAndMovesAgainLosesNoVote`.
