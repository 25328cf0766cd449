# In one town, a node that probes cannot reach is rejected, or stays verified

Status: fixed

- **Found by** a model that checked clients' records. Its two relays were dismissed, or stood as an anchor.
- **Cause.** One answer from a sibling made it up, only other towns could find it offline, and silence counted as slowness.
- **Fix.** Its own town decides if no other asked. `contradicted` needs answers.
- **Tests.** `Rejected.IsNotSaidOfANodeThatProbesCannotReach`. It fails under version 1, and the script that found it now passes.
