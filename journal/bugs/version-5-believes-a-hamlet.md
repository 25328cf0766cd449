# Under version 5, friends in a hamlet can outweigh the town beside it

Status: fixed

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked.md). Friends run in a town, and claim an empty spot 55 to 200 km off. Newcomers over 1,000 km away claim that spot, and the friends call them quick.
  On measured routes none of 184 is verified after 12 epochs. On drawn routes, with eight friends to a spot and 48 epochs, 4 of 54 are.
- **Cause.** The friends are the only witnesses as near as themselves, and the town's witnesses must allow a line and a roundabout route. So some liars are proved, and only the fitted part refuses them.
- **Tried.** Wider circles, votes for split towns, a stricter first proof, and training on this kind: see [the refit](../rule-5-refit.md). Together they took 72% on measured routes to none.
- **Not tried.** Counting each town once in a circle, however many witnesses it has.
- **Mended** by [a fit with lessons of up to 100 epochs](../rule-5-doubt.md). The proof still admits some such liars, so other weights could reopen this.
- **Test.** `Adversary.FriendsInAHamletCarryNobodyInOverTwoDays`.
