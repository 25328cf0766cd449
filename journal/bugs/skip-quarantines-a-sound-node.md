# A node that had lost nothing went into quarantine when it skipped ahead

Status: not reproduced

That is on later code only. On 5784e13 it repeats, and nothing was mended.

- **Found by** the simulator's sweep on 5784e13: `simulate --seeds 105161`, one seed of 6,000.
- **How it showed.** Node 0 was killed just after the close of epoch 2, and started 11 minutes later with its disk whole. It skipped to epoch 5, and at once held back both of its seats. That costs votes, and no safety.
- **Cause.** Not found. The suspect is the check of a new state's roster in `quarantine.cc`, which takes a later `last_report` or another address as a sign that the key ran elsewhere.
- **Tried.** The seed passes on 8858cb2, which proves little, since any change sends a seed down another path. There was no time to write a scenario, so it has no test.
