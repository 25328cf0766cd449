# Ids that were swapped out could still be drawn for a committee

Status: fixed

- **Known from** the project's own records, by arithmetic: an operator with 15% of the directory had about 20% of the pool.
- **Cause.** The pool was whoever reported in the last three blocks, and so held several sets of ids.
- **Fix.** Under version 2 an unlisted relay only tops the pool up. The floor of three quarters stays, so a short directory cannot hand the committee to the few that it lists.
- **Not covered.** When stale ids and dead relays together are over a quarter of the roster, the newest stale ids fill that floor. That is the case of an outage in guarantees.md.
- **Test.** `Committee.LeavesOutIdsThatWereSwappedOutButNotThoseOfAShortDirectory`.
