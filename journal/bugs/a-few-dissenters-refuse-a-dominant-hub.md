# A few dissenters get an honest hub refused, if it far outnumbers its region

Status: open

- **It came with** [the mend for floods that bring their own provers](thinly-watched-towns-are-taken.md). A model found it in 2 of 88 new worlds, which lost 4 and 13 points. The second had no attacker.
  On the ten judging seeds of `blackout`, one case verifies 66.5% with this clause, and none under 95.7% without it. That family accepts no fewer liars for it.
- **Cause.** Only an anchor proves such a crowd, and none may be near enough. It stays refused for as long as the dissent lasts.
- **Why the mend stays.** A flood that also claims the empty places around its town gives the same reports, and was verified whole.
- **Test.** `Founders.OfAnHonestHubOutlastAFewOnBadRoutes` is expected to fail.
