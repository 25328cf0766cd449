# One dead machine on a node's own subnet cost it probes to everybody

Status: fixed

- **Found by** a model, by reading, and then on real nodes. With 8 relays beside a dead machine of 7, a node failed to send 50 probes over IPv4 and 177 over IPv6 within an epoch or so. The test lengthens the kernel's wait. With the usual 3 s, it takes about 90 probes a second to the dead.
  Another model killed two of four machines with 30 relays each. The two living ones had 80 to 90% of their questions unanswered, for 20%, and up to five of their relays lost an address.
- **Cause.** A packet that waits for ARP or ND counts against its socket's buffer. By default one neighbour's queue may be as large as that buffer, about 250 probes. The socket then refuses questions and answers alike, and both ends report no answer.
- **Fix.** A full socket hands its packets to a spare one, and a full spare is replaced.
- **Not chosen.** A larger buffer is capped by `net.core.wmem_max`, often at twice the default, and two dead addresses would fill it. Opening the probe port anew would lose the packets that wait to be read.
- **Cost.** Up to two more descriptors. Probes from a spare have another source port, which no partner looks at, but a strict outgoing firewall might. A full line of the machine's own now queues as many probes as its device allows.
- **Tests.** `faults.probes.a_dead_neighbour_holds_up_no_probe_over_ipv4` and `_ipv6`.
