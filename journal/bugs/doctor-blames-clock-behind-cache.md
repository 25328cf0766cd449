# `doctor --node` failed a right clock behind a cache

Status: fixed

- **Found by** a model that tried faults which other programs have had.
- **Cause.** It read the `Date` of an answer that may be cached for 30 s.
- **Fix.** It asks for a random path. Adding `Age` would be wrong behind a cache that also renews `Date`.
- **Tests.** `operator.surroundings_test` fails on 0.3.0.
