# `--moved` revives a key that the node had seen run elsewhere

Status: fixed

- **Found by** a model, by reading, before any release had it.
- **Cause.** A disk comes back with new inodes, after its keys have run on another. It starts [in doubt](remount-makes-own-folder-a-copy.md), and catches up. The other disk's reports were then passed over, since the keys were in quarantine anyway. The folder was never restored, so the node's own advice allowed `--moved`, and that revived them. Without the doubt they would have stayed in quarantine.
- **Fix.** Such a report, or a skip that could hide one, strikes the key from those that `--moved` revives. The advice now also asks that the keys have run nowhere else. Only that advice covers another disk that never reported.
- **Test.** `Doubt.LetsNoKeyBeRevivedThatWasSeenToRunElsewhere`.
