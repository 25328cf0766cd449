# Version 6 on separate machines

Every epoch had one verdict, no false claim was accepted, and the history check found no saved report lost. **Two promises were missed.**
Whole towns came and went, so that 3 of 13 epochs at 9,000 relays and 3 of 19 at 30,000 verified under 95%. And one slow machine of 160 agreed only 150 s after a partition. A model that wrote none of the product made these runs, once each, on 9c554523.

## The questions

1. Do 9,000 relays on real nodes, with real probes and 15% colluding, agree with the arena through both switches, from version 4 to 5 to 6? They start beside nodes of 0.5.0, and lose nearly a quarter of their machines on the way.
2. At 30,000 relays, 60 ms and 10 Mbit/s under version 6, what are the waits, and the verified and accepted shares? First when calm, and then under power cuts, pauses, 1% packet loss and partitions around the close, with late and double reports. Does every node agree within two minutes of each fault's end?

**Why one machine cannot answer them.** On 32 cores, 160 members wait for each other's judging, and the probes of 9,000 relays leave room for only 30 nodes. No fault has met the new close on real lines and disks.

## Both switches, at 9,000 relays

[switches.sh](version-6-on-machines/switches.sh) ran on 80 machines of two cores, with [a patch](version-6-on-machines/two-switches.patch) to the lab alone. Forty ran 0.5.0 until epoch 4 was sealed.
In the middle of epoch 6, 19 were lost with 23.7% of the relays. A twentieth would have put the second switch off, since that needs three quarters of the regulars. [The output](version-6-on-machines/switches.txt) has more.

| Epoch | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Version | 4 | 4 | 4 | 5 | 5 | 5 | 5 | 6 | 6 | 6 | 6 | 6 | 6 |
| % verified on the nodes | 97.9 | 97.2 | 98.1 | 95.1 | 97.1 | **93.2** | 96.7 | **94.99** | 95.3 | 97.3 | 95.1 | **94.0** | 95.1 |
| In the arena | 98.1 | 98.2 | 98.2 | 95.7 | 96.8 | 95.6 | 95.2 | 95.2 | 95.6 | 95.3 | 95.2 | 95.6 | 95.4 |

Both switches came at the first epoch that they could. Neither side accepted any of the 1,386 false claims. No view was lost, and the median node served each verdict in 1.3 to 2.0 s, and the last in 4.5.

**They agree on average, but not in each epoch.** Under version 6 the means are 95.3 and 95.4%, and single epochs differ by up to 2 points. The losses are whole towns, on all machines alike.
Reykjavik's 99 relays were `contested` in six of the last eight epochs, and verified in the other two. Montreal's 55 were lost in epoch 12 alone. In both, `explain` says that the town is split, by 13 dissenters of 170 witnesses and 14 of 124.
The arena refuses Reykjavik too, with no packet, and has other beacons. So this world sits at the bar, and one more town takes it under. We did not find whether the beacon or the probes' noise split Montreal. That noise was 0.1 to 0.5 ms at the median, and 5 to 10 ms at 99%.

## Faults at 30,000 relays

```sh
RECORDERS=4 LINGER_SECONDS=50 bench/cluster/closes.sh out/bundle addresses.txt I FIRST_CLOSE DATA RECORDS --relays 30000 \
  --members 160 --epochs 16 --epoch-seconds 90 --term-epochs 5 --late-in $(seq -s, 3 16) --two-reports --faults-from 3
```

That ran on 160 machines, of one core but for the four with recorders. The method is that of [the close on 240 machines](close-on-machines.md#the-method), so no probe was sent and 3% never reported.
The recorders' clients send some reports at every cutoff, which made even epochs 1 and 2 take 5 to 6 s at the median. So the first two rows are from [a second run](version-6-on-machines/calm-table.txt), without them. The rest are from [the first](version-6-on-machines/faults-table.txt), and all have late and double reports.

Times are seconds from the close until a machine serves the hourly file. The shares are of the time up to the 90%. The limit is seven one-way trips, and for double reports also their transfer, their signatures and one judging of 1.5 s. It allows nothing for a fault.

| Epochs, and the fault's seconds from the close | Limit | Half | 90% | 99% | Last | Computing, % | System, stolen, lab | Line | Disk | Waiting | The last tenth |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Calm, the second of two | 0.36 | 2.1 | 2.8 | 4.7 | 7.7 | 33 | 52 | 4 | 0 | 12 | A slower machine 16 |
| 2% late | 0.36 | 5.4 | 6.3 | 7.7 | 14.2 | 44 | 42 | 4 | 0 | 10 | A slower machine 16 |
| 7: no fault | 2.4 | 8.8 | 9.6 | 10.1 | 10.6 | 29 | 40 | 6 | 0 | 24 | A slower machine 16 |
| 4: no fault, and the worst such | 2.4 | 9.1 | 9.9 | 28.0 | 39.2 | 35 | 47 | 8 | 0 | 11 | A slower machine 15, more work 1 |
| 5: a quarter lose power, 5 to 25. Of the others: | 2.4 | 10.4 | 11.0 | 11.7 | 12.0 | 29 | 40 | 6 | 0 | 25 | The fault 16 |
| 8: 40% pause, -70 to -34 | 2.4 | 8.7 | 9.4 | 10.3 | 12.6 | 30 | 41 | 6 | 0 | 23 | A slower machine 17 |
| 10: 1% loss, -55 to 47 | 2.5 | 9.4 | 10.2 | 12.8 | 20.4 | 29 | 41 | 7 | 0 | 23 | A slower machine 14, others 2 |
| 11: a quarter are cut off, -35 to 9 | 2.4 | 12.6 | 17.0 | 20.7 | 32.5 | 26 | 41 | 9 | 0 | 23 | More work 7, waiting 6, a slower machine 3 |
| 12: 40% are cut off, -12 to 31 | 2.4 | 41.1 | 42.1 | 58.9 | 59.6 | 15 | 34 | 9 | 0 | 42 | A slower machine 16 |
| 13: 40% pause, -3 to 27 | 2.4 | 43.1 | 44.0 | 44.6 | 44.7 | 13 | 29 | 7 | 0 | 51 | A slower machine 14, waiting 2 |
| 14: all lose power, 7 to 25 | 2.4 | 36.6 | 39.4 | | 44.9 | | | | | | The fault 16 |

Each phase at the members has the half, the 90% and the last, and then the shares of computing, of system and stolen and lab, of line and disk, and of waiting:

| Until | Calm | Late and double reports (7) |
|---|---|---|
| A quorum's lists | 0.3, 0.4, 2.4; 27/65/4/5 | 0.8, 1.1, 1.9; 23/57/16/3 |
| The proposal | 0.7, 0.8, 3.1; 15/31/4/50 | 1.4, 1.5, 1.7; 17/49/19/15 |
| The block | The same | 4.4, 4.7, 5.8; 20/49/13/18 |
| Notarized | 1.0, 1.1, 5.0; 47/50/1/2 | 5.2, 5.3, 5.8; 58/41/0/1 |
| Decided | 1.2, 1.4, 5.9; 32/62/4/1 | 5.7, 5.8, 6.9; 48/51/0/0 |
| Judged | 1.3, 2.0, 8.1; 40/59/0/0 | 8.0, 10.3, 15.4; 58/42/0/0 |
| The table | 2.0, 2.5, 7.1; 36/49/6/9 | 8.6, 9.3, 10.2; 21/29/4/47 |
| Fetched | 2.1, 2.8, 7.7; 28/53/17/2 | 8.7, 9.7, 10.6; 29/41/26/4 |

So no wait is within twice its limit, for [the causes that were known](close-on-machines.md#what-stands-before-each-limit). Clients' requests took 0.2 to 0.3 s at the median. At 99% they took 0.4 to 1.3 s, and 7.5 s as the smaller partition healed.
No view was lost. Epochs 2 to 4 **verified 94.2, 94.8 and 93.5%,** and the other thirteen 95.3 to 96.6%. The arena gives 94.1 to 96.4%, and the second run 95.3 to 95.5%. So the low ones came before any fault, and we did not trace them. None of 4,664 false claims was accepted.

[The history check](version-6-on-machines/faults-check.txt) found no violation in what the four recorders saw. It held the blocks against each working node's reports, but for those that the lab holds back, which [check_closes.py](version-6-on-machines/check_closes.py) picks out.

### Who agreed when

| Seconds from the fault's end until the last that was due is served whole | The last of 159 | The slowest machine |
|---|---|---|
| A quarter lose power | 24 | Before the end |
| 40% pause in mid-epoch | Before the end | Before the end |
| 1% loss | Before the end | 4 |
| A quarter are cut off | 16 | 79 |
| 40% are cut off | 35 | **150** |
| 40% pause at the close | 21 | **It skipped that epoch,** and sealed the next after 186. |
| All lose power | 23 | 99 |

That machine took 6.8 s of CPU for a judging, where the median took 1.5, and needed 15 to 50 s for an epoch even without a fault. The last three faults came under two minutes apart, so the next one fell into each of its delays.
[Its log](version-6-on-machines/slow-machine.txt) shows two things that we had no time to trace, and that have no test yet:

- In epoch 12 it served the table after 59 s, but **had the block only after 152 s.**
- It served the table of epoch 13, lost power, and skipped that epoch, apparently because one epoch may take only 30 s. **Five minutes later it still answered that it does not keep that seal,** though it had been level with its peers for over a minute.

## What the machines distort

- The hosts took 9 to 16% of the time back, and tunnels ran on the same cores. A judging took 1.5 s, where the run on 240 machines had 1.1.
- The first pause and the smaller partition came later than planned, so that pause missed the close.
- All runs together, with [the long checks](outside-check.md#version-6-and-the-new-close), cost 308 core-hours.
