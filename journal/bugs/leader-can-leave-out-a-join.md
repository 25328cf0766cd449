# Colluders can hold up a roster change

Status: open
Known issue: A join, departure or new key waits for a later block | The leader colludes, or colluders fill the queue | Membership.ALeaderCannotLeaveOutAJoinThatEveryListNames

- **Known from** the project's own records. A colluding leader can leave a change out, so it waits for the next block. Colluders who fill the queue can make a join wait about 11 epochs, and two ids can meet in one slot.
- **Fixed** is [the honest leader whose directory lags](lagging-directory-holds-up-a-join.md).
- **Why the rest stays.** Lists name what the directory says, and not the signed request. If a block had to hold every join that they name, f colluders and one honest member could demand a request that no leader can get. Naming requests was [tried before](../roster-changes.md#what-failed), and let 128 relays block all joins.
- **Test.** `Membership.ALeaderCannotLeaveOutAJoinThatEveryListNames`, an expected failure.
