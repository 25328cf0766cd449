# A copy of a running node votes beside it until the two meet

Status: open
Known issue: Two copies of one data folder both vote until they notice each other | An operator starts a copy while the original runs | TakeIn.ACloneOfARunningNodeDoesNotVoteBesideIt

- **Known from** the project's own records, with two other slips: `--new` on a key that has run, and a key in the settings of two nodes.
- **Fixed.** A new store finds its key's earlier reports, and abstains. Two nodes that share a key put each other into quarantine with their nonces, so at most one is free in an epoch, where both used to resume. `TakeIn.ANewStoreForAFoundersKeyThatHasRunAbstains` and `TakeIn.OnlyOneOfTwoNodesThatRunAKeyIsFreeInAnyEpoch` fail without that.
- **Open.** A copy of the whole folder is just what a move or a restart looks like. Both copies vote until one meets a signature that it did not make, and count against f meanwhile. Likewise `--new` on a founder's key that has voted but has no saved report yet, and a relay that returns to its old store without `--recover` if its time away left no nonce, list, report or new address in what that node then reads.
- **Considered.** A nonce at every start would close it, except for a clone of a running machine. But a power cut at over half of the seats would then be a pause that only a relaunch ends.
- **Test.** `TakeIn.ACloneOfARunningNodeDoesNotVoteBesideIt`, an expected failure.
