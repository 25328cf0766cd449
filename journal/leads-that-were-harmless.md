# Four leads that needed no mend

A model followed these from [the leads](leads.md).

| Lead | What was done | Result |
|---|---|---|
| `TimedClose` runs only after a day of uptime, which no real test has. | Four real nodes with epochs of 40 s ran in a time namespace with 63 hours of uptime. In mid-epoch all were restarted with clocks two hours fast, for 8 s. | The epoch lasted its 40 s, and had all four reports. With 7 hours of uptime it closed at once and had none, as `Cutoff.FastClocksAfterABootLookLikeALongPowerCut` expects. |
| After every `fcntl` had failed for 4 s, a node answered nothing for 25 s. | A preloaded library failed them for 4 s, twelve times, in one of four real nodes. Six times that began at a call to unlock. | Eleven times the node served a new verdict within 5 s. Once it exited 9 s later with SQLite's "locking protocol", and then started with no flag and voted. SQLite seems to keep a lock that it failed to release, and tries for about 10 s before it gives up. The 25 s of silence did not show. No local disk fails so. |
| The rests of `sync/ration.cc` last 20 minutes, and recovery is promised in two. | Read. | [Others serve meanwhile](bugs/rests-delay-a-returning-node.md). The simulator's `Rests` tests play that with hourly epochs. Real nodes have not. |
| A syncing node checks one handover again for each copy. | Read. | It [had been mended](bugs/copies-of-a-handover-keep-a-node-busy.md). |
