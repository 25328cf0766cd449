# Ids that were swapped out can still be drawn for a committee

Status: open
Known issue: A 15% operator has about 20% of the committee's pool | It keeps swapping its ids in the directory | `Unlisted.AnIdThatWasSwappedOutIsNotDrawnForACommittee`

- **Known from** the project's own records, and by arithmetic. The pool is whoever reported in the last three blocks, so it holds several sets of ids.
- **Considered, not built.** Leaving suspended relays out of the pool. It is topped up to three quarters of the roster, and ids that await eviction can be a quarter, so the top-up could then let in all of them: 37%.
  A mend must take them out of that floor too, without letting a short directory hand the committee to the few that it lists.
