# Seats in quarantine copied votes where that could fork an epoch

Status: fixed

- **Known from** the project's own records: the model held only through a guard that no node can check.
- **Cause.** Seats in quarantine copied the others' votes unless they were a quorum alone, so they and the colluders could be one. Writing the model anew showed a second way, with no colluder: two halves lose their disks, each hears only its own nonces, and each copies the votes of the other's old disks. Counting the colluders does not close that.
- **Fix.** They copy only while they and the colluders' bound (15% of the roster, at most f seats) are no quorum, and only once every other seat has signed that it remembers its votes and knows of those quarantines. `src/protocol/epoch/vote_guard.h` has the argument. Beyond the bound the log pauses, and `status` says that it takes a relaunch.
- **Cost.** 4 of 7 seats in quarantine now pause the log until a relaunch, and 86 of 256 once the roster has 567 relays; it took 5 and 171. 3 of 7 still go on. Colluders' false nonces count towards that. Nodes of b1e7676 pass over the answers and give none, so with over f seats in quarantine the log waits until the others have upgraded. 5 of 200 storms ended in the pause.
- **Tests.** `spec/census.pml` holds for any number of lost disks at four sizes, and forks with `NO_CENSUS` or `COLLUDERS_NOT_COUNTED`. `epochs.pml` has lost its `ASSUMED` guard. `test_the_log_pauses_and_says_so_where_colluders_could_fork_it` fails on b1e7676; `test_the_log_survives_one_large_lost_disk` and `Quarantine.FourOfSevenSeatsInItPauseTheLogAndSaySo` mark the two sides of the bound. The forks were shown in the model only.
- **Tests that changed.** `FColludersWhoClaimToBeInItGetNoForkFromFLostDisks` demanded copied votes with four of seven seats declared. It keeps those 16 seeds, and has 8 more with three for that demand. The referee accepts a stall if the disks show that many seats in quarantine and every member says so, and now fails any copy beyond the bound.
