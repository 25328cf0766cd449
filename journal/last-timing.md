# Version 5 beside release 0.4.0, on a quiet machine

## A state's difference

Under version 5 every row of a state changes each hour, and packing its difference took 2.9% of a node's CPU. These are two states of 9,000 relays, each of 3.2 MB, and two verdicts.

| zstd's level | One long match is tried in | State, KB | ms | Verdict, KB |
|---|---|---|---|---|
| 3, as before | 16 places | 1,069 | 41 | 60 |
| 1 | 16 | 968 | 30 | 71 |
| **1, now for states** | **32** | **938** | **23** | 71 |
| 1, with matches of 64 bytes | 64 | 1,087 | 22 | 75 |
| 9 | 16 | 657 | 95 | 57 |

Verdicts keep level 3. In a whole node of 30,000 relays a state now takes 2.53 MB for 2.70. Version 4's take 0.28 MB for 0.26, at 9,000. Level 9 would save a tenth of the disk, for 5% more CPU.
