# A single run that failed or was ended in its hook left the list

Status: fixed

- **Found by** a model that tested the clients. The hook also outlived its 60 s.
- **Cause.** The signals were let go, and the `try` left, before the hook was awaited.
- **Fix.** A failed hook is a failure like any other. A signal ends the hook's process group. Both write the refusal, and run the hook for that.
- **Cost.** A hook that fails once costs the user a valid list. A run can outlast its signal by 60 s.
- **Tests.** `faults.choice.a_single_run_whose_hook_fails_or_is_ended_leaves_a_refusal`.
