# Real machines at a claim vouch for far ones

Status: open
Known issue: Far liars are verified | Colluders also have real machines at the claim | TwoWorlds.ABadlyPeeredProviderOrEscortedLiars

- **Known from the project's own records.** Version 1 accepts 16% in `escorted` and 26% in `late-escorted`, on 40 seeds.
- **Cause.** Escorts are quick with the honest and with liars, so both are in one side.
- **Tried.** Other towns now judge each member of a split side, and members who are ignored dissent. On those seeds that leaves 13 and 19%, for about 0.2 points with no attacker. It gained more on the seeds that it was tuned on. [rule-2.md](../rule-2.md) has the variants. What remains gives the reports of a provider that peers badly.
- **Tests.** `TwoWorlds.ABadlyPeeredProviderOrEscortedLiars`, and the arena's cases. `Veto.IsNotEscapedByIgnoringTheHonestWhereNoOtherTownCanTell` holds the gain.
