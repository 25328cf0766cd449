# A node failed to start if `doctor` was trying its ports at that moment

Status: fixed

- **Found by** a model that tested the store: 15 of 385 starts beside a looping `doctor`, on the last release too.
- **Cause.** When no node answered, `doctor` bound the real ports to see that they were free.
- **Fix.** For TCP it binds a reusable socket that never listens, which keeps no node out. For UDP it reads the kernel's tables.
- **Cost.** None.
- **Tests.** `faults.health.a_start_beside_doctor` makes `doctor` keep all that it has bound, and fails without the fix. It used to wait for `doctor` to listen, which it no longer does. `doctor_names_a_port_that_is_taken` holds the check itself.
