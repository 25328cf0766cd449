# `status` blames the peers for a disk that hangs

Status: fixed

- **Known from** the project's own records, as never tried. With a sync that did not return, `status` on a real node said `voting`, and "check its line and firewall".
- **Cause.** Nothing told the view that a write was under way.
- **Fix.** After 20 s in one write, `status`, `doctor` and the alert say that the disk hangs, and the node is shown as not voting. A read that hangs also holds up `status`, which then gets no answer.
- **Test.** `faults.store.status_names_a_disk_that_hangs`.
