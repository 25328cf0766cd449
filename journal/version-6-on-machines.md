# Version 6 on separate machines

## The questions

1. Do 9,000 relays on real nodes, with real probes and 15% colluding, agree with the arena through both switches, from version 4 to 5 to 6? They start beside nodes of 0.5.0, and lose nearly a quarter of their machines on the way.
2. At 30,000 relays, 60 ms and 10 Mbit/s under version 6, what are the waits, and the verified and accepted shares? First when calm, and then under power cuts, pauses, 1% packet loss and partitions around the close, with late and double reports. Does every node agree within two minutes of each fault's end?

**Why one machine cannot answer them.** On 32 cores, 160 members wait for each other's judging, and the probes of 9,000 relays leave room for only 30 nodes. No fault has met the new close on real lines and disks.
