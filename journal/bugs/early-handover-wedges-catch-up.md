# A true but too new handover keeps a node from catching up

Status: fixed

- **Found by** a model that tested nodes under stress, in a term's first epoch.
- **Cause.** The handover moved the node into a term with no sealed epoch, from which nobody could serve it.
- **Fix.** The node keeps the last two committees, asks from the earlier, and takes a state from either.
- **Cost.** One more handover in each answer.
- **Tests.** `StateSyncTest.AHandoverIntoATermThatHasSealedNothingLeavesTheTermBeforeInReach`. The script that found it passes.
