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

A second model then checked the tests that were changed with the protocol's fixes.

| Change | Judgement |
|---|---|
| `demand_recovery` waited up to 30 epochs for a new address before it demanded anything of an epoch. | **Mended.** The first whole epoch must again have every report and answer, but for those of the relay that moved. 120 seeds pass. None of them had such a relay left after healing. |
| A seed may end in a pause. | As strict as the design allows: too many seats must be in quarantine, and every member must say so. 2 of those 120 did, and skip the checks at a seed's end. |
| The referee let a copied vote pass over any seat that had left the roster and had ever lost its disk. | **Mended.** Only while the log has it in quarantine. |
| It lets a key that a node has never had begin in quarantine, and follows keys, not nodes. | As strict for every key that the old check covered. |
| `MembersWhoCannotHearAQuorumGiveUpAFarCloseAfterThePlannedLength` became two tests. | The old world must now seal in 60 s, where it had 360. The new one, with a real cut, must close by the old bound. Stricter. |
| `plant_bugs.py` has two bugs rewritten, and three new. | The two do what they did, by reading. All 27 still apply to the source. They were not planted again. |
