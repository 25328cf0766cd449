# No machine could be rebuilt once the last verdict had expired

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** `init --restore` failed six epochs into a stall.
- **Cause.** It took its seal as a client does. That also gave it an old roster while epochs were incomplete, and capped the state at 64 MiB, which the largest roster passes.
- **Fix.** It takes the newest seal that any of its sources proves, complete or not, and says if that is old. The cap is 128 MiB.
- **Cost.** It waits for all of the sources, which is 10 s if one is dead.
- **Tests.** `faults.restore.a_machine_is_rebuilt_after_the_last_verdict_has_expired`. The cap has no test.
