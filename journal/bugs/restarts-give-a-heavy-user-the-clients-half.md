# Each start of a node let a heavy user into the clients' half of the cap

Status: fixed

- **Found by** a model that tested real nodes. At 1 GB a month, one address got 4 MB more at each start, and after four a light client was refused.
- **Cause.** Who had had much was only in memory.
- **Fix.** After a start, a source passes for light with 64 KB, and with as much more as heavy ones have had room for since. Saving the heavy sources would be exact, but would put clients' addresses on the disk.
- **Cost.** A start still gives a heavy address 64 KB. If the heavy half was spent, first downloads go to other mirrors for about 20 s after a start at the default cap, and for half an hour at 1 GB.
- **Tests.** `MonthlyCapTest.RestartsLetNoHeavySourceUseUpTheClientsHalf`.
