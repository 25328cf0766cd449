# The tests held accuracy on six chosen cases

Status: fixed

- **Known from the project's own records.** They left out `spread`, and every family that misses.
- **Cause.** The cases were picked to pass.
- **Fix.** Every usual family plays its first seed, and two their second. Eight of the 18 cases are expected failures. They take about one CPU-minute.
- **Tests.** `tests/lab_arena/version5_test.cc`, which also fails if a usual family is left out.
