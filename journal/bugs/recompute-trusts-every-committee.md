# `recompute` could only trust every committee since genesis

Status: fixed

- **Known** from the project's own records.
- **How it showed.** With a past committee's keys, a second log was signed, and its export passed.
- **Fix.** `--checkpoint` names a recent committee, and the blocks' hashes must lead from the epoch to it. Handovers alone would not do: a forger can hand over to the true committee. Without the option, `recompute` says what it trusts once the network is over 30 days old.
- **Cost.** One request for each epoch up to the checkpoint.
- **Left.** No default can do this. The genesis and a forged export are just the files that a true log of those keys would give, so only something newer tells them apart.
- **Tests.** `faults.old_genesis.recompute_holds_a_log_that_leaked_keys_have_signed_against_a_checkpoint`.
