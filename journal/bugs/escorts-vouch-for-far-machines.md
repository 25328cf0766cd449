# Real machines at a claim vouch for far ones

Status: open as part of [another](version-5-believes-escorts.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Known from the project's own records.** Version 1 accepts 16% in `escorted` and 26% in `late-escorted`, on 40 seeds.
- **Cause.** Escorts are quick with the honest and with liars, so both are in one side.
- **Tried.** Other towns now judge each member of a split side, and members who are ignored dissent. On those seeds that leaves 13 and 19%, for about 0.2 points with no attacker. It gained more on the seeds that it was tuned on. [rule-2.md](../rule-2.md) has the variants.
  They now also judge a stray that [40% of its town](three-neighbours-veto-every-newcomer.md) finds far too slow. With a bar of a fifth, over 15 epochs that took `late-escorted` from 24.9% to 16.2 on seeds 65000 to 65009, where it was chosen, and from 28.2 to 26.7 on 67000 to 67011. As many of the honest were verified.
  Promoting only newcomers who are quick with four fifths of their town gave 26.8 on the first. Refusing such strays outright gave 14.0, and verified 1.2 points fewer. Neither was kept.
  The worst cases are movers whose escorts stay behind, and are nearly all of their town. What remains gives the reports of a provider that peers badly.
- **Tests.** `TwoWorlds.ABadlyPeeredProviderOrEscortedLiars`, and the arena's cases. `Veto.IsNotEscapedByIgnoringTheHonestWhereNoOtherTownCanTell` and `Veto.RefusesFarNewcomersWhoWinTheirVoteByEscorts` hold the gains.
  The second had 10 honest witnesses until the bar rose to 40%, and needs 12 since. With 10, all ten liars are verified: `Veto.RefusesThemWhereTenWitnessesFaceSixteenEscorts` is that expected failure.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.ABadlyPeeredProviderOrEscortedLiars` gives two worlds with the same reports, and no liar of either is proven. They are verified. Escorted newcomers are now refused by ten honest witnesses too.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
