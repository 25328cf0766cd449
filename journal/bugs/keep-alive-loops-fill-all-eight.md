# Eight addresses that keep downloading on kept connections shut `export` out

Status: open
Known issue: `export` and other large downloads are refused for minutes, and must go to another node | Eight or more addresses are each in their first two large files, or first 16 smaller ones | `HttpServerTest.ServesALargeFileBesideTwelveKeptConnections`

- **Found by** a model that tried to break the mends of the clients.
- **Cause.** [The mend for four addresses](four-addresses-keep-export-out.md) excused a heavy source for 16 files of any size, so eight of them held every place in the queue for about 11 minutes. Refusals that waited for their turn held places too.
- **Mended in part.** The excuse covers two files of over 1 MiB, as an export has a block and a state. Only downloads count as places. Eight new addresses cannot be told from eight exports, which take a default node two minutes, so `export` now tries 60 times and not 20.
- **Measured** with the server alone at the default rate, and scripts that kept asking for 3.3 MB. Files of an export's sizes came after 124 s beside eight addresses, 138 to 166 s beside twelve, and 235 s beside sixty. Before, the block had not come in 300 s.
- **Rejected.** An export repeats paths, and its bytes grow with the network's age and size, so neither can end the excuse.
- **Cost.** Beside four heavy sources, an export that must replay earlier epochs [waits 5 s](old-network-export-outlives-its-excuse.md) for each large file from its third on. On a node that has not caught up, `export` fails after 60 s and not 20. [Dozens of new addresses](few-sources-crowd-a-mirror.md) can still outlast it.
- **Open.** While the excuse lasts, a newcomer's large file is refused. A place for it would undo [the bound on the queue](large-downloads-queue-without-bound.md), which `ASmallFileFirstBuysALargeOneNoPlaceInAFullQueue` demands beside ten such addresses. By reading, a loop that reconnects while a turn is free regains its excuse.
- **Tests.** `HttpServerTest.ServesALargeFileOnceTwelveKeptConnectionsHaveHadTwoEach` and `RemoteArchiveTest.OutwaitsAFullQueueOfOtherExports` fail without the mend. The first had replaced the expected failure, but asks only once the loops have used their excuse, so that is back. Its twelve now ask for files of 1 MiB, since only eight would get a larger one.
