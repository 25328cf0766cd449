# A node served an old `latest` around a partition

Status: not reproduced

- **Seen by** a model that tested the core, in its record of 414 epochs and 563 faults on 5ec90db.
- **How it showed.** Once, a node that had been cut off for 21 s served an old `latest` just after the healing. Once, a node that restarted in a partition served one that only a colluder had passed.
- **Not tried.** Nobody repeated either, or ruled out the checker.
