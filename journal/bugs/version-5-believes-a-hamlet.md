# Under version 5, friends in a hamlet outweigh the town beside it

Status: fixed

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked.md). Four friends run in a town, and claim an empty spot 65 km off. A newcomer over 1,000 km away claims that spot, and copies a line of about 18 ms. The friends call it quick. Of 60 such liars 30% were verified, and 2% by version 4.
- **Cause.** The friends are the only witnesses as near as themselves. In the wider circles each of them counts twice, and the town's witnesses allow a line of 16 ms plus twice the curve. Beyond 200 km nobody can disagree.
- **Tried.** The wider circles, and training on this kind. Together they took a first form of it from 96% to 6%.
- **Mended** by giving a town √m votes against those around it, a shorter line for first proofs, and lessons of this kind: see [the refit](../rule-5-refit.md).
- **Test.** `Adversary.FriendsInAHamletDoNotOutweighTheTownBesideIt`.
