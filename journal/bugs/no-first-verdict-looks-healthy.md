# A network that stalled before its first verdict looked healthy

Status: fixed

- **Found by** a model that tested the operator's tools. With half of the founders stopped in epoch 1, `status` and `doctor` exited 0 and no alert fired.
- **Cause.** Health was inferred from the last verdict's age, and there was none.
- **Fix.** The node lists its `troubles` in one place, and `status`, `doctor` and a gauge all go by that. An epoch that is not sealed by its deadline is one. With no verdict, the age gauge counts from the first close.
- **Test.** `faults.health.a_network_that_stalls_before_its_first_verdict`.
