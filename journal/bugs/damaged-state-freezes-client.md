# One wrong bit in the default state stops `fetch`

Status: fixed

- **Found by** a model that tried other projects' reported bugs on this one. Every honest mirror was blamed for a wrong signature.
- **Cause.** Nothing covered the committee's keys or the held statement.
- **Fix.** A state ends with a checksum. One without is still read, and its committee and epoch are checked against its statement where that names them. A damaged default state is replaced by the next current verdict.
- **Cost.** b1e7676 cannot read the new states. Checkpoint files are unchanged.
- **Tests.** `ClientTest.NoticesEveryWrongBitOfItsState`, and `a_damaged_state_neither_stops_the_client_nor_lets_it_go_back` in `tests/faults/client_files_test.py`, which fails on b1e7676. The script that found it now passes. `the_state_and_the_checkpoint_of_the_release_still_work` uses files that b1e7676 wrote.
