# Movers stayed verified if they left while their town was down

Status: open

- **Found by a model.** They kept their times abroad, and were refused only when the honest returned. Cases of `blackout` accepted 26 to 39%.
- **Cause.** Honest survivors of an outage give the same reports, and the rule verified those.
- **Mended in part.** A town that lacks unusually many seats, of more than one room, is in doubt. Other towns must prove its relays.
- **Cost.** The survivors of such an outage in a remote town are unverified while it lasts, for a day at most.
- **Left.** Honest witnesses who are under four, share a room, or are no more than chance takes from so large a town [are not missed](thinly-watched-towns-are-taken.md).
- **Also left.** Movers whose towns vouch for each other. On unseen seeds `blackout` still accepts 11.0%, where version 3 has 14.8%.
- **Tests.** `FaultsAdmitNobody.ThatBeginJustAsMoversLeave`, `TwoWorlds.TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage`
- **Traced.** In one case of `blackout`, a fifth of a town plainly left, and the luckiest movers passed as steady. Such a town now needs outsiders, which took 13.7% accepted to 5.3%.
  `Arena.KeepsLiarsOutOfATownWhoseWitnessesAreDown` still fails: Melbourne's five honest witnesses are 3% of its seats, and so many are often down by chance.
  The epochs that verify nobody are incomplete, since that attack takes half of the roster down.
