# A program that exited while its follower refreshed crashed

Status: fixed

- **Found by** a model that tested the clients. 47 of 200 runs did.
- **Cause.** `exit` tore down OpenSSL under the follower's thread.
- **Fix.** libcurl is started on the caller's thread, and a handler that runs before OpenSSL's stops every download and waits until its transport is gone. It does not join the follower, which the caller's own `download` could hold for ever.
- **Cost.** `exit` waits for that, usually some milliseconds and at most 10 s.
- **Tests.** `faults.choice.a_program_may_exit_while_its_follower_refreshes`.
