# Two reports from each colluder time out a leader on a thin line

Status: not reproduced

- **Known** from the project's own records, as a case that had not been run: the leader would send 28 MB over 10 Mbit/s. Members have since come to fetch the differing parts through a tree (`src/protocol/peers/block_fetch.cc`).
- **Run** in the simulator, with the real rule, 9,000 relays and 256 seats on 154 nodes, every line at 10 Mbit/s, and 1,350 colluders playing `two-reports`. Both epochs were decided in view 0 with all reports, and sealed 2.1 and 1.7 s after the close. That is one seed, and took 17 minutes, so it is not a test.
- **At a ninth of the size,** with lines scaled down to match, the attack raised the seal from 0.9 s to 3.3 and 2.2 s, also in view 0.
- **Not run** on real processes.
