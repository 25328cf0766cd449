# Real machines at a claim vouch for far ones

Status: open
Known issue: Far liars are verified | Colluders also have real machines at the claim | TwoWorlds.ABadlyPeeredProviderOrEscortedLiars

- **Known from the project's own records.** Version 1 accepts about a third in `escorted`.
- **Cause.** Escorts are quick with the honest and with liars, so both are in one side.
- **Tried.** Other towns now judge each member of a split side, and members who are ignored dissent. That more than halves `escorted`, for about 0.3 points with no attacker. It gains little in `late-escorted`. [rule-2.md](../rule-2.md) has the variants. What remains gives the reports of a provider that peers badly.
- **Tests.** `TwoWorlds.ABadlyPeeredProviderOrEscortedLiars`, and the arena's cases. `Veto.IsNotEscapedByIgnoringTheHonestWhereNoOtherTownCanTell` holds the gain.
