# `watch` skips the verdicts that it missed if the newest verifies no mirror

Status: fixed

- **Found by** the history check, on real nodes: "17 of the verdicts between 23 and 41 cannot be had", though every node served them.
- **Cause.** It asked only the mirrors that the newest verdict verifies.
- **Fix.** It also asks those that its state remembers, as a refresh does.
- **Test.** `test_missed_verdicts_are_fetched_though_the_newest_verifies_no_mirror` in `tests/faults/fleet_test.py`.
