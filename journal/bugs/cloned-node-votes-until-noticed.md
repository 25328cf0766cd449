# A snapshot of a node's whole disk votes until it meets its own signature

Status: open
Known issue: A seat may vote twice, which counts against f | A machine or file system is cloned or rolled back, and started without `--recover`, or a folder runs again after `--moved` | TakeIn.ACloneOfARunningNodeDoesNotVoteBesideIt

- **Known from** the project's own records, with two other slips: `--new` on a key that has run, and a key in the settings of two nodes.
- **Fixed.** [A copy of the folder's files](restored-snapshot-goes-unnoticed.md) no longer starts. A new store finds its key's earlier reports, and abstains. Two nodes that share a key put each other into quarantine with their nonces, so at most one is free in an epoch, where both used to resume. `TakeIn.ANewStoreForAFoundersKeyThatHasRunAbstains` and `TakeIn.OnlyOneOfTwoNodesThatRunAKeyIsFreeInAnyEpoch` fail without that.
- **Open.** A snapshot below the files keeps inodes too. It votes until it meets a signature that it did not make, and counts against f meanwhile. So does [a backup by the last release](backup-from-before-the-upgrade-votes-again.md) where the keys' marks are lost too, which is just what a node that was moved and then upgraded finds. Likewise where the operator's word is false: `--moved` while the original runs on, `--new` on a founder's key that has voted but has no saved report yet, and a relay that returns to its old store without `--recover` if its time away left no nonce, list, report or new address in what that node then reads.
- **Why no fix is possible.** The snapshot reads just what a node that was switched off reads, so only peers can tell them apart, and they do if they hold its signature. But the quorum that it joins may share no other honest seat with the one in which it voted. It then hears just what a restarted node hears from a bare quorum, which must seal. A nonce at every start would give that up: a power cut at over half of the seats would be a pause that only a relaunch ends.
- **Test.** `TakeIn.ACloneOfARunningNodeDoesNotVoteBesideIt`, an expected failure.
