# A relay is called safe to remove on the word of an orphan

Status: fixed

- **Found by** a model that read the code. A restart then goes back to a state in which that key still counts.
- **Cause.** The node let the key go once its last epoch in the electorate was sealed.
- **Fix.** It waits for one more seal, after which no restart can go back that far.
- **Cost.** Leaving takes one more epoch.
- **Tests.** `Restart.CouldGoBackToThePledgeOfARelayThatHasJustLeft` in `tests/lab_sim/restart_test.cc`.
