# Where the time goes

The main job runs from an epoch's close until clients can fetch its verdict at every node.

## The question

With a core and a line of 10 Mbit/s for each node, and 30,000 relays under version 5, when does each phase of that job end? Until then, are the machines computing, sending, on disk or waiting? And what changes when there are 90 nodes for each seat, as there would be with 23,000 nodes?

**Why one machine cannot answer it.** A thousand nodes need 250 GB, and on 32 cores they would mostly wait for each other's judging. The simulator has no kernel, disk or HTTP, and its cores are all alike.

**Why 1,000 machines.** Full size is 23,000, and 1,000 is the most that can be rented. A smaller run has either too few nodes without a seat, or too few seats to stand for a committee: at 90 nodes a seat, 1,000 give only 11.
Ten machines try the commands first. The large run is made once, and should cost under 520 core-hours.
