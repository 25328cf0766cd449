# The checkpoint that `init --restore` wrote kept a stalled log stalled

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** A machine was rebuilt in a stall, and got its sound folder back. A quorum ran, but it never voted.
- **Cause.** The checkpoint named the open epoch, and a node does not vote until its checkpoint's epoch is sealed.
- **Fix.** It names the sealed epoch and the committee that signed it. `status` and `doctor` name a checkpoint that holds a node back, also in a stall.
- **Tests.** `faults.restore.a_machine_that_is_rebuilt_in_a_stall_ends_it`.
