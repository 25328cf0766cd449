# After a spell of quicker routes, the usual ones look like a move

Status: open

- **Found by a model,** with no attacker. Warsaw's routes were up to 15% quicker for one hour. Then 222 of its 533 relays were refused, and 109 still were 60 epochs later.
- **Cause.** A pair's past was its least time ever. A relay that seems to have moved keeps that past until it has been verified for a day.
- **Tried, as [a patch](quick-spells.patch).** An hour that is over 3.5 ms quicker lowers the past only halfway, to within an eighth of that hour's time. On the same two seeds at most 13 of 520 are refused. Doing so for smaller gains too made more verdicts flap. It was not kept, since `preview` then has under the 106 right that its test demands.
- **Left even then.** A spell of several hours, or one that is 30% quicker, still costs a third to a half of the town. Its end gives the reports of a town that has moved.
- **Tried.** Halving without that bound did not help at 30%. By reading, movers could then pad the first answer of each new pair, and blind a third of their pairs.
- **Test.** `QuickerRoutes.LeaveNoMoveBehindWhenTheyEnd` is expected to fail.

## A lead that may be kin

The same model gave Helsinki's routes 8 ms more for good. From 40 epochs later, all 249 were refused in 4 of 16 epochs on one seed, and in one on another. The cause was not traced, and this form has no test.
