# A flood of connections keeps nodes without a place out

Status: open
Known issue: a node that hosts no relay, is joining or is behind loses its links | a flood of connections from many addresses | `PeersTest.AKeylessCrowdPushesOutANodeWithoutRelays`

- **Known** from the project's own records.
- **Cause.** A node takes 128 guests and turns them away at random, and its listener takes 1,024 connections.
- **Mended.** A relay that has yet to join now proves its key. Guests whose keys the log or the directory has keep half of the room, however many keyless ones come: `PeersTest.AKeylessCrowdDoesNotPushOutARelayThatIsJoining`.
- **Left.** Nothing tells a node without relays from the flood, and colluders can crowd the relays' half with their keys. A flood from 64 sources can fill the listener before any key is shown. A bound for each IPv6 /48 was considered and left out: it would shut out honest nodes at one host, and four such prefixes would do the same harm.
