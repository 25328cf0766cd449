# An archive node's first `explain` read all its verdicts

Status: fixed

- **Found by** a model, when it measured the fix of [since-when-stops-at-48-epochs](since-when-stops-at-48-epochs.md).
- **Cause.** To say since when a relay had its status, the node read verdicts back to the start of the longest run. One relay that was never verified made that the whole log: 18 s or more for a year of 9,000 relays, after each start.
- **Fix.** The answer comes from the node's [history](../history.md), which is on the disk and is read for one relay only.
- **Test.** `ExplainTest.TheFirstExplanationReadsNoVerdictBeyondThoseThatItLists`.
