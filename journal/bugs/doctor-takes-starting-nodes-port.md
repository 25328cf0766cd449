# A node fails to start if `doctor` is trying its ports at that moment

Status: open
Known issue: A node exits with "Address already in use", and must be started again | `doctor` tries its ports in the same instant | `faults.health.a_start_beside_doctor`

- **Found by** a model that tested the store: 15 of 385 starts beside a looping `doctor`, on the last release too. The packaged unit restarts it.
- **Cause.** When no node answers, `doctor` binds the real ports to see that they are free.
- **Considered, not built.** For TCP a bind without `listen` would do, but UDP has no such way, so `doctor` would have to read the kernel's tables.
