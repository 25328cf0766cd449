# The close on 240 machines

At 30,000 relays, with 231 members, **a wave of joins now costs 12 s, where release 0.5.0 had not sealed after 388 s. The other closes take 66 to 80% of their time. No wait meets its target.**
Every epoch that was sealed had one verdict on all 240 machines, no false claim was accepted, and no node crashed. A model made these runs.

| Seconds until 99% serve the hourly file, in each epoch | [Release 0.5.0](close-on-machines/release-0.5.0.txt) | [First run, 67f65172](close-on-machines/first-run.txt) | [With the grid, 34087690](close-on-machines/with-the-grid.txt) | [Final run, f7c14935](close-on-machines/final-run.txt) | Final over 0.5.0 | Target | Limit |
|---|---|---|---|---|---|---|---|
| Calm | 4.0, 4.1, 3.9 | 3.0, 3.4, 3.4 | 3.0, 2.9, 3.2 | **3.1, 3.3** | 0.80 | 2.5 | 0.36 |
| 2% of the reports around the cutoff | 8.2, 8.3 | 6.3, 6.2 | 5.8, 6.0 | **5.9** | 0.71 | 5 | 0.36, or 1.4 with a judging |
| Spoiled, with those too | 12.1, 16.0 | 9.5, 9.7 | 9.1, 8.3 | **9.2, 9.5** | 0.66 | 6.5 | 2.1 |
| 2,500 joins and a full quota of other changes, with those too | Over 388 | 10.1, 9.3 | 12.1, 11.0 | **11.9, 12.3** | Under 0.04 | 10 | As the second row |
| One judging, in CPU seconds on the median machine | 1.51 | 1.04 | 1.10 | **1.08** | 0.72 | 1.2, from 2.26 | |

The targets were set from [the baseline](close-baseline.md), whose machines judged in 2.26 s and had half the members. As shares of it they are 0.64, 0.57, 0.50, 0.06 and 0.53, and only the joins meet theirs.
The spoiled epochs lost one and three views under 0.5.0, and one and two in the final run. With one lost view on each side the ratio is 0.76. The second epoch of joins had 31,875 relays. Release 0.5.0 was in view 14 when we stopped it.
With [the grid for pieces](piece-grid.md), lying seats made a close take over a minute, so it was taken back. **The joins got slower after the first run.** cffb571a mends that, and is in none of these figures. [One more epoch of joins](close-on-machines/joins-again.txt) on it took **7.9 s,** with no whole lists. That was its network's first epoch with reports. The commit changes nothing in a close without packed lists.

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
| Nodes send no probes, and report the world's times. | In the baseline, probing for 187 relays in 150 s filled each core, and the verdicts fell to 19% verified. Probing ends before the close, so it is no part of the wait. |
| Epochs last 90 s, and late reports come from 7 s before the close to 2 s after. | A node first judges 8 to 10 s before such a close. The baseline's 11 s would put that off, which in an hourly epoch they cannot. |
| The lab's node holds back its own reports, and signs the changes. | The baseline's scripts replayed an epoch on every machine to sign reports that had no times in them. Its joins ran without delays, so their verdicts could not be checked. |
| The seats are dealt in turn. | At random they would fall on only 157 of 240 machines. |

## Where the time goes

Times are seconds from the close, on the machines that stayed up. The shares are of their time up to the 90%. The last column counts machines by cause.
The limit is seven one-way trips to a quorum. A lost leader adds a round trip, and spoiling adds the other reports, their signatures and one judging. Changes add nothing to it, since all but the last few could be agreed beforehand.

### Release 0.5.0

| Epoch | View | Limit | Half | 90% | 99% | Last | Computing, % | System, stolen, lab | Line | Disk | Waiting | The last tenth |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: calm | 0 | 0.36 | 3.0 | 3.5 | 4.0 | 4.2 | 26 | 48 | 6 | 0 | 18 | a slower machine 14, waiting for others 9, more work 1 |
| 2: calm | 0 | 0.36 | 3.0 | 3.5 | 4.1 | 4.5 | 25 | 50 | 6 | 0 | 18 | a slower machine 18, more work 6 |
| 3: calm | 0 | 0.36 | 3.0 | 3.3 | 3.9 | 4.2 | 25 | 52 | 6 | 0 | 16 | a slower machine 19, more work 5 |
| 4: late reports | 0 | 0.36 | 7.0 | 7.7 | 8.2 | 8.4 | 36 | 43 | 10 | 0 | 10 | a slower machine 21, more work 3 |
| 5: late reports | 0 | 0.36 | 7.4 | 8.0 | 8.3 | 8.7 | 35 | 43 | 10 | 0 | 12 | a slower machine 19, more work 5 |
| 6: spoiled, late reports | 1 | 2.48 | 11.2 | 11.8 | 12.1 | 12.4 | 30 | 41 | 9 | 0 | 20 | a slower machine 12, a fault 11, more work 1 |
| 7: spoiled, late reports | 3 | 2.50 | 15.1 | 15.7 | 16.0 | 16.1 | 27 | 43 | 9 | 0 | 22 | a fault 12, a slower machine 11, more work 1 |

### The final run

| Epoch | View | Limit | Half | 90% | 99% | Last | Computing, % | System, stolen, lab | Line | Disk | Waiting | The last tenth |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: calm | 0 | 0.36 | 1.9 | 2.4 | 3.0 | 3.1 | 32 | 51 | 3 | 0 | 13 | a slower machine 14, waiting for others 9, more work 1 |
| 2: calm | 0 | 0.36 | 2.1 | 2.5 | 3.3 | 3.6 | 29 | 53 | 3 | 0 | 16 | a slower machine 18, more work 6 |
| 3: late reports | 0 | 0.36 | 4.9 | 5.6 | 5.9 | 6.0 | 36 | 41 | 11 | 0 | 12 | a slower machine 20, more work 4 |
| 4: spoiled, late reports | 1 | 2.05 | 8.3 | 8.7 | 9.2 | 9.3 | 30 | 41 | 11 | 0 | 18 | a fault 13, a slower machine 10, more work 1 |
| 5: spoiled, late reports | 2 | 2.06 | 8.5 | 9.1 | 9.4 | 9.5 | 30 | 41 | 11 | 0 | 18 | a fault 13, a slower machine 10, more work 1 |
| 6: joins, late reports | 0 | 0.36 | 10.5 | 11.4 | 11.8 | 13.6 | 27 | 45 | 24 | 0 | 4 | a slower machine 19, more work 5 |
| 7: joins, late reports | 0 | 0.36 | 10.5 | 11.6 | 12.3 | 12.4 | 29 | 47 | 20 | 0 | 5 | a slower machine 13, more work 8, its line or disk 3 |

Clients' requests took 0.19 s at the median, and 0.4 to 0.5 s at 99% in the 20 s from a close. **With joins that was 7 s,** since the lines were full.
The new code verified 94.1 to 96.3% of the honest founders, and release 0.5.0 94.9 to 96.5%. The rule without any nodes gives 94.1 to 96.3% in this world, with other beacons.

### Each phase, at the members

A cell has the half, the 90% and the last, and then the phase's shares: computing, system and stolen and lab, line and disk, waiting. First release 0.5.0:

| Until | Calm (2) | 2% late (4) | Spoiled (6) |
|---|---|---|---|
| A quorum's lists | 0.4, 0.5, 0.7; 21/73/3/2 | 1.4, 1.7, 1.9; 16/56/27/1 | 1.7, 1.9, 2.2; 16/53/29/1 |
| The proposal | 1.3, 1.4, 1.6; 10/26/15/49 | 2.1, 2.2, 2.4; 14/44/35/7 | 2.9, 3.1, 3.6; 14/44/13/29 |
| The block | 1.4, 1.6, 1.8; 19/36/14/31 | 2.6, 2.8, 4.7; 12/41/14/32 | 6.0, 6.6, 6.7; 18/35/13/34 |
| Notarized | 1.7, 1.8, 2.2; 43/50/3/3 | 3.0, 3.1, 3.8; 46/53/1/0 | 6.8, 6.9, 7.2; 50/49/0/0 |
| Decided | 2.1, 2.4, 2.6; 24/76/1/0 | 3.4, 3.5, 4.7; 28/72/0/0 | 7.2, 7.4, 7.5; 31/70/0/0 |
| Judged | 2.4, 2.9, 3.4; 32/68/0/0 | 6.3, 8.1, 11.4; 61/39/0/0 | 10.0, 12.4, 14.1; 61/39/0/0 |
| The table | 2.9, 3.2, 3.8; 40/48/4/8 | 7.0, 7.4, 7.8; 21/31/4/45 | 11.2, 11.7, 12.0; 19/30/4/48 |
| Fetched | 3.0, 3.5, 4.5; 29/48/20/3 | 7.0, 7.7, 8.4 | 11.2, 11.9, 12.4; 29/35/31/5 |

And the final run:

| Until | Calm (2) | 2% late (3) | Spoiled (4) | Joins (6) |
|---|---|---|---|---|
| A quorum's lists | 0.3, 0.5, 0.7; 22/67/8/5 | 1.0, 1.1, 1.7; 16/51/31/2 | 0.9, 1.1, 1.3; 16/50/29/4 | 1.8, 2.0, 2.5; 21/43/34/2 |
| The proposal | 0.8, 0.9, 1.0; 12/29/4/55 | 1.8, 1.9, 2.1; 12/38/25/26 | 2.0, 2.1, 2.3; 12/38/10/40 | 3.5, 3.8, 5.3; 13/43/43/1 |
| The block | 0.8, 0.9, 1.0 | 1.9, 2.1, 2.3; 12/29/7/52 | 4.8, 5.1, 5.3; 21/44/17/18 | 5.4, 6.6, 8.3; 13/44/43/0 |
| Notarized | 1.1, 1.2, 1.5; 45/54/0/2 | 2.3, 2.5, 2.6; 62/37/0/1 | 5.6, 5.8, 6.0; 61/38/0/1 | 7.2, 7.7, 8.4; 46/51/3/0 |
| Decided | 1.3, 1.4, 1.9; 28/70/1/0 | 2.8, 3.0, 3.3; 54/45/0/0 | 6.2, 6.4, 6.6; 58/41/0/1 | 8.2, 8.5, 8.9; 39/51/9/1 |
| Judged | 1.5, 1.8, 2.6; 40/61/0/0 | 4.4, 5.7, 7.9; 56/43/0/0 | 7.5, 9.1, 10.6; 56/44/0/0 | 9.4, 11.9, 14.2; 46/54/0/0 |
| The table | 2.0, 2.2, 3.0; 39/52/5/6 | 4.8, 5.3, 5.7; 27/35/5/33 | 8.3, 8.8, 9.0; 22/31/6/41 | 10.4, 11.0, 11.3; 21/40/30/9 |
| Fetched | 2.1, 2.5, 3.6; 26/54/18/2 | 4.9, 5.6, 6.0; 29/40/27/4 | 8.3, 9.1, 9.3; 29/36/29/5 | 10.5, 11.4, 13.6; 33/46/19/1 |

## What stands before each limit

The sizes are measured. That a change would remove all of one is a guess.

| Row | What is in the way |
|---|---|
| Calm | Members are still busy, and over half of their time is the kernel, the tunnel, the host and the lab. Half have the file after 2.0 s. The last tenth are mostly slower machines, which take up to 1.5 s more. |
| 2% late | **One whole judging,** whose 1.1 s of CPU ends 2.5 s after the block on a core that also votes. Before it, lists that differ go whole to every member: 0.75 MB each way, so that a quorum's come after 1.0 s and not 0.3. |
| Spoiled | The same, and 2.8 s from the proposal to the block, for 0.5 MB of pieces and 0.3 MB of offers and requests. |
| Joins | **The line is busy for 7 s of the 10.5.** A member takes in 5.8 to 6.3 MB of whole lists, beside 0.8 to 0.9 MB of packed ones. |

The first run had no such whole lists. It had 1.9 MB each of `Have` and of packed lists, which were then cut to 0.3 and 0.9. The likely cause of the new traffic is 080e25ca, by which a list that is asked for is served whole. We had no time to test that.
`close_bench` had hidden the `Have`, since no report was absent there. Give it `--absent-share 0.03`.

## Beyond the table

Each ran once, and not all on the final code.

| Case | Code | At 99%, s | What happened |
|---|---|---|---|
| [Lying seats](close-on-machines/lying-seats.txt), in the first epoch, which has no reports | Release 0.5.0 | 11 | No view was lost. |
| The same | The final run's | 10 | No view was lost. A later epoch with double and late reports took 17 s, and has no control. Both are of the honest machines. With the colluders' own, that one took 34. |
| The same | 5d30356e and 34087690, with the grid | 88, 67 | Six and five views were lost, and no colluder led one. Later epochs took 26 to 38 s, and one was empty. |
| A third of the machines cut off during joins, from 52 s before the close to 38 s after | [67f65172](close-on-machines/first-run.txt) | 69 | Neither side had a quorum. The table came 31 s after the cut's end. The smaller side's 11,222 reports were refused, which the promises allow without a quorum. The next epoch took 12 s. |
| Lines of 3 Mbit/s, with joins, at 37,000 and 40,000 relays | The same | 64, 83 | Each lost a view. Reports and dealings were still spreading at the close, and the second epoch had opened late. Most clients got no answer. |
| 100,000 relays: calm, spoiled, and 8,000 joins | [0db05109](close-on-machines/100000-relays.txt) | 32, 41, 71 | Each lost a view, even the calm one. A judging took 5.3 s, and a node up to 1,001 MB. |

The last two rows overstate the wait of an hourly epoch, whose reports have 150 s to spread. At 100,000 relays a member took in 5.5 to 21 MB of reports after the close, and so could not judge ahead. We did not trace why 90 s were too few.
In the second of the rows one node dropped an honest peer with "the handshake is not over". Whenever a close took over 15 s, nodes warned of a stall and advised a restart. That timer is ten minutes with hourly epochs.

### In the simulator

`close_bench --nodes 1200 --until-served` has 231 members. These are single runs on a busy machine, at 99%, with a judging of 1.3 s on both sides. So they leave out the faster judging.

| Options | Before, 17766f98 | bf935a5c | With the grid | Final, f7c14935 |
|---|---|---|---|---|
| None | 1.5 | 1.6 | 1.5 | 1.5 |
| `--late-reports 600` | 3.9 | | 3.1 | 3.2 |
| `--spoiled --late-reports 600` | 7.7 | 6.7 | 5.8 | 6.6 |
| `--joins 2500 --other-changes 937` | 17.7 | 3.4 | **8.2** | 3.3 |
| `--spoiled --doubles both-late` | 17.9 | 9.0 | 8.0 | 8.8 |
| Spoiled and late, with `--line-mbit 3` | 16.7 | | 14.1 | |
| Joins and late, with `--line-mbit 3` | 56 | 9.4 | | |
| Spoiled, late, both reports late, joins, and `--phantom-share 0.08` | 47 | 12.1 | | |
| 100,000 relays on 600 nodes, 8,000 joins, a full quota and 2% late, with a judging of 4.3 s | 70 | | 21 † | |

*With the grid* is 34087690, or 7095dcbe where there is a †. In the joins' 8.2 s one member sent 4.5 MB of pieces, and the block came 5.7 s after its proposal.

## What the machines distort

- Traffic goes through tunnels on the same core, so *system* and *stolen* overstate a volunteer's costs. Processors differed by a factor of 2.4.
- No probe was sent, so the verified shares test the rule and the log, and say nothing of probing on busy machines.
- All but nine machines are members. So the 99% is the third slowest member, and leaves out the table's way through 23,000 nodes.
- Epochs of 90 s shorten some timers. Reports are announced every 0.23 s and not every second, and have less time to spread.
- Each version ran once, with one to three epochs to a row, and not in turns. Its networks had other leaders and beacons.
- The lab's stallers and liars play fixed tricks, and are not the worst that colluders can do.

## Why a partition across the close costs one side its reports

A block has 171 lists, and takes the reports that 86 of them name. A list cannot be taken back. So if two sides list while apart, only one can have its reports in the block, however long the leader waits. The others are refused with a proof, as they would be if the larger side had had a quorum.
