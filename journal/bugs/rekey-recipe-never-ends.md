# The recipe for a new key could not be finished

Status: fixed

- **Found by** a model that tested the operator's tools. It said to wait until `status` showed no seat, but the new key takes one as the old gives its up.
- **Cause.** `status` counted the node's seats, and had one word for every leaving relay.
- **Fix.** It says of the old key itself when it is `safe to remove`: see [leave-before-handover](leave-before-handover.md). No cost.
- **Tests.** `ChangeAKey.TheOldOneBecomesRemovableThoughTheNodeAlwaysHasASeat`, which needs the new field and so was not run on the old code. The script that found it passes.
