# `full-everything` starved on a shared machine

Status: not reproduced

- **Found by** the last check, at a load of 90 to 120 on 32 cores.
- **How it showed.** Before any fault, node 0 left 25% of its partners unasked, and in epochs 4 to 7 about 80%. Those were incomplete, and the scenario could not go on.
- **Likely cause.** [Too little CPU](starved-probes-cost-verdicts.md). With 10 of the 30 nodes killed, skipped bursts fell from 4.4 to 0.5 million an epoch. The run had a high priority, but with the kernel's
  autogroups that ranks only the processes of one session, and each node has its own.
- **Run again** on 100dd74, with 20 cores to itself, it skipped at most 18,000 bursts in an epoch, and every epoch without a fault was complete.
