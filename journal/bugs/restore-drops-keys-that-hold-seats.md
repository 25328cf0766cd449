# `init --restore` left out keys that still had seats

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** A machine changed its keys, died within the term, and was rebuilt. Its seats stayed dead, and every tool was content.
- **Cause.** It looked keys up in the roster alone, and read only files named `*.key`.
- **Fix.** It looks in the committee too, and restores such a key as `leaving`. It reads key files of any name.
- **Tests.** `faults.restore.a_replaced_key_that_has_a_seat_is_restored_whatever_a_stale_mirror_says`.
