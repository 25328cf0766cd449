# A hook outlived its 60 s if `fetch` was killed

Status: fixed

- **Found by** a model. It saw a hook run for 65 s under `timeout 5`. That was 5 s of one run, and then the 60 s of the run for the refusal. But once `fetch` was killed, nothing ended a hook.
- **Cause.** Only `fetch` itself kept the limit.
- **Fix.** A small process joins each hook's group, and ends that at the limit if `fetch` has not.
- **Test.** `faults.choice.a_hook_keeps_its_limit_though_fetch_is_killed`.
