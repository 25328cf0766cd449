# One good hour in a long cable fault lost a country for good

Status: fixed

- **Found by** a model that tested the mend for [a sleeper](one-sleeper-keeps-a-dismissed-town.md). All 20 witnesses of Reykjavik were dismissed for good, with no attacker.
- **Cause.** Only those who had credit return, which fewer refusals than contradictions show. A verified hour cleared the contradictions and left debt, and a return kept the debt too.
- **Fix.** A verified hour keeps that sign while there is debt. The dismissed return in credit, which they could have kept by being offline.
- **Cost.** After such an hour a witness is dismissed up to four epochs sooner, or 16 if its debt is old.
- **Left.** By reading, as many `contested` hours in the fault as it had credit still erase the sign. The town then fares as [one without credit](dismissed-town-stays-unverified.md).
- **Test.** `Dismissal.OfAnUndisputedTownEndsThoughItsFaultHadAGoodHour`.
