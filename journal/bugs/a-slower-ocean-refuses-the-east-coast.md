# 8 ms more across the Atlantic refused New York and Washington

Status: fixed

- **Found by a model.** About 460 relays were contested for six epochs, with no attacker.
- **Cause.** Pairs across the ocean are a quarter of such a relay's kept pairs, so it had moved though every near pair was as before.
- **Fix.** Far pairs alone show no move where ten or more in its region, some of them abroad, are as quick as ever.
- **Test.** `SmallChangesAreNoMove.OfTheRoutesAcrossAnOcean`
