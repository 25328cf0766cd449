# Tests of the protocol that had been eased

Status: fixed

Known from the project's own records.

| Test | Now |
|---|---|
| Admission waited for a leader that listed the relay | The node is [mended](lagging-directory-holds-up-a-join.md), and the waits are gone. |
| Eviction waited four days between outages | It waits exactly as long as the rule says. `FourListedEpochsPutOffAnEvictionByOne` pins the other side. The old wait of one epoch was wrong once arrears were kept. |
| The referee passes over an epoch that lists from before the healing cut short | It stays, since an epoch of seconds is not a whole one. It is now counted, and its cause has [an expected failure](wrong-clocks-empty-an-epoch.md). |
| The referee excuses an incomplete epoch while silent colluders are half of the witnesses | It stays, as [a limit](silent-witnesses-keep-epochs-incomplete.md), but every node must now say why. |
| The referee passed over a follower that abstained | [Gone](recovered-follower-abstains-for-good.md). |
| `Fairness` trips by chance about once in a hundred changes | Unchanged. That is what three bounds of three deviations mean, it replays exactly, and wider bounds would be weaker. Its control is still weak in one world of six, but not in the test's own. |
