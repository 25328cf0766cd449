# An early outage refuses a town for good, under version 2

Status: fixed

- **Found by** the history check on e23c00c9. `liars-upgrade` with seed 2 failed 18 comparisons with its twin. In New York 22 honest relays were `contested` from epoch 2 until after the switch.
- **Not the check, nor the new build.** A model ran that seed again, and it passed: its restarts then took no time, and every node still reported.
  So it ran the same world on release 0.3.0 alone, with nodes 2 and 5 down from within epoch 2 to the end of epoch 3. New York was `contested` from epoch 2 to the end in 11, and about 22 fewer relays were verified than in the twin.
  The same two nodes can be down in epochs 6 and 7, or for a part of epoch 2, and the town is back at once. The first record is lost, but its restarts probably cost those nodes their reports, on a starved machine.
- **Cause.** The rule of version 2. It looks like [the close case](a-close-case-does-not-recover.md): a disputed town that is refused once, before it has earned any credit, stays refused.
- **Fix.** Version 3. With the same outage, New York is verified in the first whole epoch after it, and the run passes.
  Version 2 is released and cannot change, so `liars-upgrade` can still fail in this way before its switch.
