# A node that is catching up gives an old checkpoint

Status: fixed

- **Found by** a model that tested [the mend for stalls](checkpoint-fails-in-a-stall.md). The checkpoint lasted two hours, where three seconds' wait would have given 30 days.
- **Cause.** The command turned to `held` at the first refusal.
- **Mended.** It does so only after its minute of retries, which is the cost in a stall.
- **Test.** `faults.client_files.a_checkpoint_waits_for_a_node_that_is_catching_up`.
