# Colluders' folders could make `relaunch` drop a final block

Status: fixed

- **Found by** a model that read the code.
- **How it showed.** In a test with seven seats, two that had voted handed in their folders of before. With two honest seats that had missed the block they were enough. A folder could also pass off an old decision as the stalled epoch's, and the loss was then said to begin an epoch later than it did.
- **Cause.** The count of seats took every folder as honest. A decision was checked against the committee, but not against the epoch.
- **Fix.** The count adds the seats that colluders can have: 15% of the roster, and at most f. The decision's epoch is checked.
- **Cost.** A large network needs 171 of 256 seats, and not 86. With over a third gone for good it must so give `--accept-loss-from`. That is true to the facts: the gone and the colluders together are a quorum.
- **Left.** A folder holds no secret, so a forged one can claim the seats of others. The command prints each folder's seats, for whoever collected it to check. It still finds the block in any honest folder or running node.
- **Tests.** `RelaunchTest.RefusesFoldersThatMeetEveryQuorumOnlyIfNoneIsAColluders`, `RelaunchTest.RefusesAFolderThatPassesOffAnOldDecisionAsTheLast`.
