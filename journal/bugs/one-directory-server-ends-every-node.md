# One directory server, with no key, ends every node

Status: fixed

- **Found by** a model. 48 KB of gzip, which held a signed line of 49 million spaces, took each node to 2.1 GB. Nodes of 1 GB exited, and again at each start.
- **Cause.** The line was split into a string for each separator before its signature was checked. The lack of memory then ended the maintainer's thread, and the main loop threw it again.
- **Mended.** The signed line has at most 4 KiB, and is checked while the rest is still on its way. The download ends at 50 MB, and sooner while the edition in use is fresh. Rows, cells and relays are bounded too, for a maintainer who has a key, and the majority is counted over the shortest copies. Any failure of the thread is only that maintainer's problem. See [the budgets](../budgets.md).
- **Cost.** An edition that has over twice the size of a fresh one, and 8 MiB more, waits until that one is stale. A server can still make a node hold about 100 MB for a moment, once it has withheld editions for that long, or before its first.
- **Test.** `faults.budgets.no_answer_of_one_server_ends_or_fills_a_node`, `Following.AFreshEditionBoundsTheNext` and `Following.AMaintainersKeyBuysNoLongerRowsOrCells`.
