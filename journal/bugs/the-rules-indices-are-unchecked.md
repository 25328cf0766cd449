# A stray index in the rule would have crashed every node, or split them

Status: fixed

- **Found by** a model, by reading. No such slip is known.
- **Cause.** The rule indexes tables by values that may be the mark for none, and only exceptions make an epoch incomplete.
- **Fix.** The tables of cohorts, sides, towns, charges and votes are `CheckedVector`s, whose `[]` throws. The rest of `src/audit` is built with the standard library's assertions, which stop a node before it can differ. Released versions stay as they are.
- **Cost.** A comparison for each index. It was not measured.
- **Tests.** `RuleFailure.AStraysCohortOrSideAsAnIndexFailsTheEpochAndNotTheNode`
