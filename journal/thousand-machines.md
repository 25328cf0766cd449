# A restart on many machines

## The question

With a machine of one core for each node, 30,000 relays under version 5, colluders and clients at their peak: does the network keep every promise when the leader and 5% lose power at a close, and when two fifths are then lost and the maintainer restarts it? How long is the wait for a verdict, and is each one accurate?

**Why one machine cannot answer it.** A thousand nodes need over 200 GB, and on 32 cores they would wait for each other's judging. A restart has run on at most 2,000 relays. At this size its command asks 1,000 machines at once, 18,000 endorsements must meet over thin lines, and every survivor is needed for the 60%.

**Why 1,000 machines.** That is the size for which the promises are stated, and the most that can be rented. Full size is 23,000.
Twenty machines go first, for what namespaces cannot show: that a real power cut can be aimed at a close, and that a machine's part goes on after one. The large run is made once, and should cost under 700 core-hours.
