# The outside check held version 6 to version 5's `complete`

Status: fixed

- **Found by** a model that ran the outside check. In `restart` it faulted an incomplete epoch, in which 33 of 60 reports had answers from a quarter of their partners.
- **Cause.** From version 6 on, a report counts only if it also asked two fifths. Three of the 33 had not, so the nodes were right. The checker lacked that clause, and would also have passed an epoch that was wrongly complete.
- **Fix.** It has the clause for epochs of version 6.
- **Cost.** None.
- **Test.** That run's record fails without the fix, and passes with it.
