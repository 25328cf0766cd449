# What a client and an operator really pay

**Problem.** The client's costs were sums of parts, measured in the library, and the unit had only been read. Each was
then run as a user would run it. [performance.md](../docs/performance.md) has today's figures.

## A refresh

At a change of committee the whole command took 39 ms of CPU on a quiet core, and 50 to 59 ms beside a cluster. Half was
342 Ed25519 checks, and 8 ms loading libcurl's thirty libraries.

| Option | Result |
|---|---|
| Do not check the handover's certificate if its statement is the one already held | Kept: 39 to 30 ms. An hourly client checked that very seal an hour before. |
| Check signatures in a batch | Not built. libsodium has none, and a batch accepts some signatures that it refuses, so clients could disagree. |
| Keep the connection, and read authorities from their hashed folder | Kept. Nobody had timed HTTPS, which took 86 ms. With these and the first row it takes 35. |
| Reserve the fields of each JSON row | No gain. Writing rows as text took printing all 9,000 relays from 42 ms to about 17. |

A static server ignores `?from=`, so its clients took the month's 0.58 MB at every handover. One file for each term would
need pruning, and 30 requests after a month. One more file, the last handover, serves the hourly case, and a client that
does not find it asks as before.

With ids like fingerprints a whole bundle is 351 KB, not the lab's 147. That showed a second hole in the hourly limit: after
an incomplete epoch the update had no base. It now refers to the last complete verdict.

Thirty handovers of hourly epochs cannot be followed from one checkpoint, since they take just over its 30 days. The manual
said "once a month" and now says 29 days, and the benchmark's epochs are ten seconds short.

## The unit

It ran under systemd 252 in a fresh Debian 12 container (`debootstrap`, then `systemd-nspawn --boot --private-network`),
beside four founders. It joined, was verified, and went through an upgrade, a restart, SIGKILL, a lost store, a reboot and
a purge. `systemd-analyze verify` says nothing, and `security` gives 1.2.

The manual's next command, `doctor`, ran before the node listened. It called the node stopped and bound its ports to try
them, which could have made the start fail. The unit is now `Type=notify`.

`LimitNICE` was not seen to work: that machine lets nobody raise the limit.

The library stays in the one package. Splitting it off is what lintian prefers, but the manual's
`apt install ./out/driftway-audit_*.deb` would then stop installing the header.
