# In a stall, no node gave a checkpoint

Status: fixed

- **Found by** a model that tested the log. `checkpoint` waited 60 s and failed, though the verdict was valid.
- **Cause.** Nodes in a stall refuse `latest`. The command, and `examples/verify.py`, asked for nothing else.
- **Fix.** Both then ask for `held`. A checkpoint has the date of its seal, so an older one is only trusted for less long.
- **Cost.** None.
- **Tests.** `faults.client_files.a_held_verdict_is_found_behind_a_proxy_with_its_own_error_page`.
