# A proof outlasted a stall of any length

Status: fixed

- **Found by a model,** by reading. A relay that was proved just before a stall could move, and stand on that proof for five epochs after it.
- **Cause.** Only a complete epoch aged a proof.
- **Fix.** In version 6 a standing names the epoch that last judged it, and the epochs between count too. That takes four bytes a relay. A slow line loses its grace after a long stall.
- **Test.** `Proof.AgesThroughEpochsThatWereSkipped`.
