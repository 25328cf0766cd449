# Members that all moved to the other address family never dialled each other

Status: fixed

- **Found by** a model that tested the new links and `inherit`.
- **Cause.** The directory's address was tried only for seats and neighbours whose old address the node could still dial.
- **Fix.** It is tried for all of them.
- **Tests.** `Addresses.EveryNodeMovesToTheOtherFamily`. The script that found it passes.
