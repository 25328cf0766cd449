# `doctor` failed a claim on an island by rules that the network may have left

Status: fixed

- **Found by** a model that tested the operator's tools, as a lead.
- **Cause.** It took the rules from the store, or from the genesis, however old those were.
- **Fix.** Where that state is over an epoch overdue, it warns and does not fail.
- **Test.** `faults.released.doctor_names_an_island_that_version_1_lacks`.
