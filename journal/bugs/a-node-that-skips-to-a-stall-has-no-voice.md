# A node that skips to a stalled epoch or an orphan cannot pledge or endorse

Status: fixed

- **Found by** a model that read the code.
- **Cause.** Both take the ticket of the state before, and a node noted tickets only in states that it had entered.
- **Fix.** Only the block of the epoch for which a ticket was drawn can name it. So a ticket that is still named counts for each state since.
- **Tests.** `Restart.HasThePledgeOfANodeThatSkippedToTheOrphan` in `tests/lab_sim/restart_test.cc`.
