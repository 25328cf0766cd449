# `history round-trips --checkpoint` trusted every committee since the genesis

Status: fixed

- **Found by** a model, by reading. A mirror with an old committee's keys could have served a log of its own.
- **Cause.** Only the checkpoint's network was compared.
- **Fix.** The epoch must lead to its committee, as for `recompute`.
- **Cost.** One small download for each epoch before the checkpoint.
- **Test.** `faults.history.round_trips_must_lead_to_the_checkpoints_committee`
