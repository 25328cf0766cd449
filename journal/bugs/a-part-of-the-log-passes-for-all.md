# `recompute` let a part of the log pass for all of it

Status: fixed

- **Found by** a model, by reading, and then shown on a stored log with one block taken out. The manual says that an archive's folder replays the earlier epochs too. Only the lines of progress showed that it had not.
- **Cause.** It replays the last unbroken run of epochs, which is right for an ordinary node's folder, and said nothing of where that began.
- **Fix.** It ends by saying whether it began at the genesis, or from which epoch, and what then rests on the seal.
- **Not done.** It does not fail. The verdict is the sealed one either way, and a folder does not record whether its node is an archive. The summary on standard output is unchanged, since programs compare it with an export's.
- **Test.** `faults.released.a_replay_says_whether_it_began_at_the_genesis`.
