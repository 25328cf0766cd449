# In a small network, liars set the usual rate of dissent

Status: fixed

- **Found by a model.** 30 far founders of 200 passed against five honest witnesses.
- **Cause.** They were the only side large enough to count.
- **Fix, in version 4.** There is no usual rate unless those who show it are over 30% of the roster.
- **Test.** `SmallNetwork.DoesNotLetItsOnlyCrowdSetTheUsualDissent`
