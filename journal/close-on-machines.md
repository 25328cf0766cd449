# The close on 240 machines

## The question

With about 230 members, each on a machine of one core with a line of 10 Mbit/s, how long is the wait at 30,000 relays: when calm, when 2% of the reports come around the cutoff, when the epoch is also spoiled, and when 2,500 relays join beside a full quota of other changes?
How does that compare with release 0.5.0 on the same machines, where does the time go, and what breaks first beyond it?

**Why one machine cannot answer it.** [The baseline](close-baseline.md) found members busy, with as much time in the kernel as in the program. On 32 cores, 230 members would wait for each other's judging. `close_bench` charges a set time for each message and each judging, and has no TCP.

**Why 240 machines.** A real network's 256 seats fall on about 230 nodes, and the baseline had only 122. Ten more have no seat, to time the last step. The runs should cost under 450 core-hours in all.
