# A restart on many machines

## The question

With a machine of one core for each node, 30,000 relays under version 5, colluders and clients at their peak: does the network keep every promise when the leader and 5% lose power at a close, and when two fifths are then lost and the maintainer restarts it? How long is the wait for a verdict, and is each one accurate?

**Why one machine cannot answer it.** A thousand nodes need over 200 GB, and on 32 cores they would wait for each other's judging. A restart has run on at most 2,000 relays. At this size its command asks 1,000 machines at once, 18,000 endorsements must meet over thin lines, and every survivor is needed for the 60%.

**Why 1,000 machines.** That is the size for which the promises are stated, and the most that can be rented. Full size is 23,000.
Twenty machines go first, for what namespaces cannot show: that a real power cut can be aimed at a close, and that a machine's part goes on after one. The large run is made once, and should cost under 700 core-hours.

## The method

A plan with `--restart-at` makes every node follow a signed directory at a URL, as [the manual](../docs/directory.md) says. The first machine that is not lost serves it.
At the planned time `bench/cluster/maintainer.py` gives [the one command](../docs/restart.md) there, and nothing is done at any other node or client.

| Choice | Why |
|---|---|
| The plan fixes the epochs' numbers, such as 4, 24, 25. | Following whatever the nodes do would also pass a log that restarted twice, or at another epoch. |
| Nodes start with the edition as their last good copy. | Otherwise 1,000 first downloads of 4.2 MB would meet at one site. They still ask it for the first line twelve times an epoch. |
| Colluders' seats stop stalling at the loss. | The lost are all honest, so the 60% need every colluder. [The promise](../docs/guarantees.md) covers a loss of only 29% of the honest if they are silent. They go on lying, and signing two reports. |
| One script both times a run and records its clients. | There were two, so no run had both a table of waits and a clients' record. |

## Rehearsals

Each ran once, with 7c9e23e0 or the tree just before it. The restart always took one command, and no promise but accuracy was broken. Networks of about 1,000 relays do not verify 95%.

| Where | Relays | Gone | Epoch | From the command to the last node's verdict | Verified, accepted |
|---|---|---|---|---|---|
| 24 namespaces on four cores | 1,200 | 39% | 40 s | 66 s | 89 to 90%, 0 |
| 20 machines, with four real power cuts, for 3 core-hours | 1,000 | 36% | 60 s | 104 s | 85 to 89%, 0 |
| 25 namespaces on four cores | 30,000 | 36% | 180 s | 159 s | 95.5%, and **43% and 18% accepted** |

[plants.py](thousand-machines/plants.py) spoils the first one's record in eight ways, and the history check caught each: a late verdict, a second command, another record, a forged proof, a saved report that turns `skipped` or is forgotten, a second verdict, and a client that does not follow.

### Starved witnesses let liars in

The third rehearsal was only to try the restart and the checker at full size, and its nodes were far short of CPU. They left about 53% of their entries "not asked", while the colluders filled in all of theirs.
**The epoch was complete, and accepted 2,010 of 4,664 false claims.** The same case without packets accepts none.

We first suspected the answers, which were 1.8 ms late at the median. [starved.patch](thousand-machines/starved.patch) judged that epoch again with parts of it mended, and showed that the missing entries are enough.

| The honest relays' entries | Accepted |
|---|---|
| As they were | 2,010 |
| With the world's times where they had asked | 1,669 |
| With the world's times where they had not | 0 |
| The world's times, with 15 or 23% not asked, at random | 0 |
| With 31, 39 and 47% | 23, 145 and 815 |
| With 55, 63 and 71% | 2,304, 3,634 and 4,107 |

All of those epochs were complete. The rule counted a relay as heard once a quarter of its entries were answers, so colluders who were under a third of the relays heard could have up to two fifths of the entries.
