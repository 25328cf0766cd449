# Sound nodes come back from a skip in quarantine, and can pause the log

Status: fixed

- **Found by** a model that tested the mends for [a returned disk](returned-disk-skips-past-the-sign.md) and [arrears](arrears-hide-reports-from-a-returned-disk.md), which caused it. A handover seated two relays that were down and unlisted, in a committee of four. With all seven nodes up again, the log was paused until a relaunch.
- **Cause.** Such a node cannot tell that its keys did not run elsewhere, and only a block frees them. At 256 seats a pause takes 86 in quarantine.
- **Tried.** Sparing them, as before, and sparing only nodes with no slot. [Each](skip-spares-a-node-without-slots.md) forked an epoch on real nodes, which is worse.
- **Not tried.** Reading the skipped blocks of the term, or sealing each relay's last report apart from its place in the pool.
- **Why version 2 keeps it.** Reading the skipped blocks means fetching and judging a term of them, which is what the skip avoids, and would still miss earlier terms. Any other mend changes the sealed state.
- **Fix.** Version 3 removes it. With [tickets](../tickets.md) the state names the store that may vote, so a sound store votes at once after any skip. The model checks that, for a seat whose relay has left too. So does `Tickets.LetASoundSeatVoteAtOnceAfterASkip`.
  `faults.tickets.a_sound_seat_that_was_unlisted_ends_a_stall_after_a_skip` shows it on real processes.
