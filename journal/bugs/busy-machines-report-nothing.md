# Machines that are short of CPU report nothing, and many make an epoch incomplete

Status: open

- **Known** from the project's own records. [starved-probes.md](../starved-probes.md#reporting-nothing) has the attempts: with their times reported, a cluster accepted 18% of the false claims in place of 12%.
- **[Mended](busy-machines-answer-late.md)** for nodes that may have real-time priority, as the package's may. That leaves other nodes, virtual machines whose host keeps them waiting, and floods of packets.
- **Cause.** A late answer is, to the partner, a far one: it gets the same packets at the same times. So whatever verified the one would accept the other.
- **Tried.** [Shorter turns on the core](../starved-probes.md#running-first) need no privilege, and are kept. With them such a cluster verified 92%, for 90%. The same world without packets verifies 97%.
- **Test.** `Starved.ReportsNothing`.
