# `watch` refused a relaunched network, and then could not start

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** It names its own state, and a named state that does not go with the checkpoint is an error. It also wrote a removed state again at each refresh.
- **Fix.** It goes on from the checkpoint if its state is damaged or of another network. Its own record of the last epoch refuses rollbacks.
- **Cost.** None.
- **Tests.** `faults.relaunch.watch_follows_a_relaunch_with_the_state_that_it_has`.
