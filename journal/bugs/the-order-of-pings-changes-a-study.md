# The order of the pings changed a study's estimates

Status: fixed

- **Found** by a model that tested release 0.5.0. Reversing the rows changed the position or countries of 81 hosts of 120, and no status.
- **Cause.** Trusted witnesses got their rows in the order of their first ping, and rows break ties.
- **Fix.** The pings are sorted first.
- **Test.** `test_the_order_of_the_pings_changes_nothing` in `Study.Atlas`.
