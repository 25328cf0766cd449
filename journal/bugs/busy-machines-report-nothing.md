# Machines that are short of CPU report nothing, and many make an epoch incomplete

Status: open

- **Known** from the project's own records. [starved-probes.md](../starved-probes.md#reporting-nothing) has the attempts: with their times reported, a cluster accepted 18% of the false claims in place of 12%.
- **[Mended](busy-machines-answer-late.md)** for nodes that may have real-time priority, as the package's may. That leaves other nodes, virtual machines whose host keeps them waiting, and floods of packets.
- **Why nothing safe can do better.** Take a starved machine whose answers all wait 5 ms, and a prompt one 500 km away that claims the same place. Their partners get the same packets at the same times, and the second can sign whatever the first would. So whatever verified the one would accept the other.
  The starved node's own times may be sound, since the kernel stamps them. But a pair counts by its slower time, which is its partner's, so reporting them would only vouch for that wrong one.
- **Tried.** [Shorter turns on the core](../starved-probes.md#running-first) need no privilege, and are kept. With them such a cluster verified 92%, for 90%. The same world without packets verifies 97%.
- **Test.** `Starved.ReportsNothing`.
- **Also seen** in [the last check](../outside-check.md#the-last-check-of-050), where starved nodes with 300 relays each got some reports out only after the cutoff.
