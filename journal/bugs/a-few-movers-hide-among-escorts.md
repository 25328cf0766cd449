# A few movers hide among many escorts

Status: fixed
- **Found by** a model that attacked version 3 of the rule.
- **Cause.** No honest witness meets enough of them to object to the group, and a steady relay is never judged alone. This is the arena's `sprinkled`.
- **Tests.** `Patient.AFewMoversCannotHideAmongManyEscorts`.

## The mend

A seat is also judged alone, by its kept pairs with steady neighbours. A mover that has kept no pair with an honest neighbour still passes, so `sprinkled` and `trickle` still [get liars in](escorts-carry-newcomers-in.md). [Its cost](../rule-3-last-mends.md) is recorded with the others.
