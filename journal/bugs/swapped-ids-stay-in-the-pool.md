# Ids that were swapped out could still be drawn for a committee

Status: fixed

- **Known from** the project's own records, by arithmetic: an operator with 15% of the directory had about 20% of the pool.
- **Cause.** The pool was whoever reported in the last three blocks, and so held several sets of ids.
- **Fix.** Under version 2 an unlisted relay only tops the pool up, after every listed one. The floor of three quarters stays, so a short directory cannot hand the committee to the few that it lists.
- **Not covered.** In a network so small that one operator's stale ids are well over a quarter of the roster, some of them fill that floor.
- **Test.** `Committee.LeavesOutIdsThatWereSwappedOutButNotThoseOfAShortDirectory`.
