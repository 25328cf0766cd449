# A neighbour's false table could cost a node as much as the largest network's

Status: fixed

- **Found by** a model, by reading.
- **Cause.** A node checks a pushed table's seal first, but only the table's hash shows that its rows are false. So a neighbour with a true seal could have it unpack 60 MiB and build 250,000 rows.
- **Fix.** The node knows the epoch's roster. A pushed delta may add or remove only as many rows as that or the last table has, and may unpack to 251 bytes for each, and 1 MiB more.
- **Test.** `FaultyPeer.APushedTableIsRefusedAsSoonAsItOutgrowsTheRoster`.
