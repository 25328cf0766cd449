# A restart failed with 60% of the relays running, since some of them were excused

Status: open

- **Found** by the simulator, in 6 of about 450 seeds of `simulate --restarts`: 100089, 100268, 100300, 100305, 100325 and 100445. Nothing forked, but the log stayed down until more relays returned.
- **What happened.** Over 30% had missed the last close, so the state [excused](../restart.md#fewer-pledges) a tenth. Then a survivor lost its disk, and an excused relay came back in its place.
  That relay could not endorse before a block held its report, and no block could come without the restart. This had been written down as a cost that needs two large losses. One missed close and one disk are enough.
- **Cause.** The gate counted the excused beside any other pledges. So nothing that a returning relay could see showed that the gate was shut.
- **Fix.** A gate that counts the excused now counts no other relay that is away. The excused may then sign once the endorsers that are not away would be 60% with those others. No sealed byte changes, and clients check a record as before.
- **Left, and no design with excuses mends it.** With two fifths away, the log goes on if five sixths of the rest pledge. So a restart needs half of that rest, however many return.
  With fewer, colluders and the rest could pass that gate behind a partition. To lift this, every survivor would [again be needed](every-survivor-was-needed-for-a-day.md).
  Maintainers who unlist the long dead, as the guide says, end that state.
- **Cost.** With 50% to 60% running, a relay that has returned and has yet to report no longer helps to pass the gate.
  In the first draft that also held for a survivor that had missed one close. So only the 40% that have been silent longest count as away.
- **Tests.** `SomeOfTwoFifthsReturn.*`, of which `AndAnyThreeFifthsCompleteARestart` is expected to fail, `TwoFifthsGone.*` and `Absence.*`. The model stalls with the old rule (`EXCUSED_NEVER_ENDORSE`), and forks with either half of the new one alone (`AWAY_ADD_TO_THE_EXCUSED`, `EXCUSED_ENDORSE`).
