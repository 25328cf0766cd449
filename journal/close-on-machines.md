# The close on 240 machines

## The question

With about 230 members, each on a machine of one core with a line of 10 Mbit/s, how long is the wait at 30,000 relays: when calm, when 2% of the reports come around the cutoff, when the epoch is also spoiled, and when 2,500 relays join beside a full quota of other changes?
How does that compare with release 0.5.0 on the same machines, where does the time go, and what breaks first beyond it?

**Why one machine cannot answer it.** [The baseline](close-baseline.md) found members busy, with as much time in the kernel as in the program. On 32 cores, 230 members would wait for each other's judging. `close_bench` charges a set time for each message and each judging, and has no TCP.

**Why 240 machines.** A real network's 256 seats fall on about 230 nodes, and the baseline had only 122. Ten more have no seat, to time the last step. The runs should cost under 450 core-hours in all.

## The method

```sh
make bundle
bench/cluster/closes.sh out/bundle addresses.txt I FIRST_CLOSE DATA RECORDS   # On machine I
bench/cluster/conclude.sh out/bundle DATA/plan.json ALL_RECORDS
```

The machines had a real round trip of 60 ms, 10 Mbit/s and packets of 1,500 bytes. The lab added the rest of the world's delays. 231 had seats. Clients asked each mirror 4.4 times a second, and 3% of the honest relays never reported.
Release 0.5.0 is b1dc2578 with the newer `lab/cluster`, under version 5. The new code ran under version 6. Both ran on the same machines, one after the other.

| Choice | Why |
|---|---|
| Nodes send no probes, and report the world's times. | In the baseline, probing for 187 relays in 150 s filled each core, and the verdicts fell to 19% verified. To probe as thinly as a real node would take epochs of about an hour. Probing ends before the close, so it is no part of the wait. |
| Epochs last 90 s, and late reports come from 7 s before the close to 2 s after. | A node first judges 8 to 10 s before such a close. The baseline's 11 s would put that off, which in an hourly epoch they cannot. |
| The lab's node holds back its own reports, and signs the changes. | The baseline's scripts replayed an epoch on every machine to sign reports that had no times in them. Its joins ran without delays, so their verdicts could not be checked. |
| The seats are dealt in turn. | At random they would fall on only 157 of 240 machines. |

## The first run

This was 67f65172, when the work was half done. Times are seconds until a client has the hourly file from 99% of the machines that stayed up, for each epoch.

| Epoch | [Release 0.5.0](close-on-machines/release-0.5.0.txt) | [67f65172](close-on-machines/first-run.txt) |
|---|---|---|
| Calm | 4.0, 4.1, 3.9 | 3.0, 3.4, 3.4 |
| 2% of the reports around the cutoff | 8.2, 8.3 | 6.3, 6.2 |
| Spoiled, with those too | 12.1, 16.0 | 9.5, 9.7 |
| 2,500 joins and a full quota of other changes, with those too | Not sealed after 388 | 10.1, 9.3 |

It showed what `close_bench` had hidden, since no report was absent there. A member took in 0.2 MB of `Have` in a calm close, 0.5 MB with late reports and 1.9 MB with joins, and 0.8 to 1.9 MB of lists.
