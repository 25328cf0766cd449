# Leads that needed no mend

A model followed these from [the leads](leads.md).

| Lead | What was done | Result |
|---|---|---|
| `TimedClose` runs only after a day of uptime, which no real test has. | Four real nodes with epochs of 40 s ran in a time namespace with 63 hours of uptime. In mid-epoch all were restarted with clocks two hours fast, for 8 s. | The epoch lasted its 40 s, and had all four reports. With 7 hours of uptime it closed at once and had none, as `Cutoff.FastClocksAfterABootLookLikeALongPowerCut` expects. |
| After every `fcntl` had failed for 4 s, a node answered nothing for 25 s. | A preloaded library failed them for 4 s, twelve times, in one of four real nodes. Six times that began at a call to unlock. | Eleven times the node served a new verdict within 5 s. Once it exited 9 s later with SQLite's "locking protocol", and then started with no flag and voted. SQLite seems to keep a lock that it failed to release, and tries for about 10 s before it gives up. The 25 s of silence did not show. No local disk fails so. |
| The rests of `sync/ration.cc` last 20 minutes, and recovery is promised in two. | Read. | [Others serve meanwhile](bugs/rests-delay-a-returning-node.md). The simulator's `Rests` tests play that with hourly epochs. Real nodes have not. |
| A syncing node checks one handover again for each copy. | Read. | It [had been mended](bugs/copies-of-a-handover-keep-a-node-busy.md). |
| A throttled tab may never find a silent source overdue. | The package ran with timers that fire once a minute. | That is so, but it still asks the next source every two minutes, and its deadline holds. Behind one silent source it had its verdict in 2 minutes. Behind five it asked the honest one after 14, in its second refresh. |
| `a.co.uk` and `b.co.uk` count as one domain, and nothing checks CORS at a key's URL. | Read. | The first can only refuse or ask for more hosts, and says why. The manual asks for the second, and the file need not be published when a checkpoint is made. |
| Browsers tell mirrors their `User-Agent` and the app's `Origin`. | Read. | No page can stop that, and the manual says so. |
| The timer that kills a hung follower does not see the calendar jump ahead. | Read. | It runs for at most 605 s, which is about the slack that clients give a clock. A timer on the calendar would end Tor at each waking from a sleep. |
| `fetch --follow` waits up to 60 s for a held lock before its first write. | Read. | That takes a second run that is stopped while it saves. The old file was already there with no follower, and a torrc never holds a list. |
| After 0.5.0, `directory` may call a copied edition older than its last. | Read. | It refuses, says why, and writes nothing. The source's next edition or `--force` ends that. |
| `recompute --checkpoint ""` skips the check. | Run. | It is refused as empty. |
