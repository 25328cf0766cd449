# Feigned detours silenced a town's locals

Status: fixed

- **Found by a model,** which played the cost of [an earlier mend](a-few-liars-refuse-a-thin-town.md). One key in forty of the large towns calls its town slow. With 25 keys for each local, 80% of the movers of thin towns were then verified.
- **Cause.** Detours that seem common cut every bereft juror's weight from 90 to 20.
- **Fix.** A detour cuts one relay off from everybody. Locals keep those who stay, and each other, which no colluder can prevent. Such a [rift](../rule-6-rifts.md) keeps a weight of at least 90, and about 2% pass.
- **What is left.** If those who stay slow their answers too, and no two locals happen to meet, the locals look like detours. About 10% then pass: see [the movers' record](version-5-verifies-movers.md).
- **Test.** `Movers.GainNothingByDetoursThatFriendsFeignInTheLargeTowns`.
