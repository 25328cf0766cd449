# `watch --once` left in the middle of a hook, and sent that message again

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** Two messages were owed to a hook of 40 s, and the second came twice.
- **Cause.** One deadline of 65 s covered all the messages.
- **Fix.** Each delivery has its own. After SIGTERM it begins no more, and waits for those under way.
- **Tests.** `faults.watch.one_look_delivers_a_backlog_of_slow_hooks_and_repeats_none`.
