# One epoch on slow disks verified only 90%

Status: not reproduced

- **Known from** the project's own records ([wait.md](../wait.md)): 1 epoch of 12, at 20 IOPS and 48 s epochs, with a node of 1,061 relays. Its logs were not kept, and four more tries gave over 98%.
- **Cause.** Unknown. The guess is [starved probes](starved-probes-cost-verdicts.md) on that node. It has not been tried again.
