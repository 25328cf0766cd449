# The close under release 0.5.0, with a control for each cause

This is the baseline from which the close was made faster. A model measured it. [The later table](close-on-machines.md) sets the new code beside the same release.

At 30,000 relays on 156 machines of one core, 99% of the nodes serve the verdict after **3.7 to 4.1 s when calm, 7.7 s after one late report, 8.8 s after 2% of them, and 13.1 to 13.3 s when spoiled.**
The limits are 0.39 s and 3.2 s. Members are busy, not waiting. **One late report adds 3.4 to 4 s at the median; 500 add only 0.7 s more.**
A wave of joins is worse than any of these, at 18 s, or **163 s** beside a full quota of other changes: see [its record](bugs/many-joins-stall-the-log.md).

The programs were those of b1dc2578. Each row is one epoch of one run. The whole output of the [first](close-baseline/30000-relays.txt) and the [second](close-baseline/9000-relays.txt) run is kept, with the options of each.
Packets had 1,500 bytes, and unlike in earlier runs TCP (cubic) had a real round trip of 60 ms and a real cap of 10 Mbit/s. 3% of the relays never reported. Clients asked each mirror 4.4 times a second.
122 machines had seats, where a real network has about 230. Their traffic goes through tunnels on the same core, so *system* and *stolen* overstate a volunteer's costs, and processors differed by a factor of two.
The phases, the causes of the last tenth and the gains leave out the slowest machine, whose record came late.

## The table

Times are seconds from the close until a client has the node's hourly file. The shares are of all machines' time, up to the 90%.

| Epoch | Limit | Half | 90% | 99% | Last | 90% over the limit | Computing, % | System, stolen, lab | Line | Disk | Waiting | The last tenth: slower machine, more work, waiting, fault |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: calm, the first table | 0.39 | 2.0 | 3.1 | 3.7 | 3.9 | 7.9 | 30 | 41 | 2 | 0 | 27 | 1, 0, 15, 0 |
| 2: calm, in view 1 | 0.50 | 2.7 | 3.2 | 4.1 | 4.2 | 6.4 | 25 | 41 | 3 | 0 | 31 | 2, 5, 8, 0 |
| 3: one report, 3.3 s before the close | 0.39 | 6.1 | 6.9 | 7.7 | 8.6 | 18 | 42 | 33 | 1 | 0 | 24 | 13, 2, 1, 0 |
| 4: 630 reports, from 11 s before to 2 s after | 0.39 | 6.8 | 8.0 | 8.8 | 11.1 | 21 | 39 | 37 | 1 | 0 | 23 | 11, 5, 0, 0 |
| 5: spoiled | 3.22 | 10.6 | 11.7 | 13.3 | 38.4 | 3.6 | 34 | 37 | 3 | 0 | 27 | 8, 0, 0, 8 |
| 6: spoiled, and the 630 | 3.23 | 10.9 | 11.8 | 13.1 | 14.1 | 3.7 | 32 | 38 | 3 | 0 | 26 | 9, 0, 0, 7 |

The limit is seven one-way trips to a quorum (0.39). A lost leader adds a round trip (0.11). Spoiling adds 352 KB of other reports (0.28), their signatures (0.18) and one judging on the median machine (2.26).
If a late report must cost a judging, the limit of epochs 3 and 4 is 2.65, and their ratios are 2.6 and 3.0. *Spoiled* is as in docs/performance.md. The 99% is of those that stayed up.
We did not trace epoch 2's lost view: the guess is a leader among the five seats that no node hosted.
**This run says nothing of accuracy.** Probing filled these cores, and it verified only 19 to 91%. Probing ends 37 s before a close.

Those who wait are nodes without a seat, for three quarters of their time. They follow the members by 0.3 to 0.4 s, or by 1 s for the first, whole table.
A node's own verdict came at 99% after 4.2, 4.5, 13, 19, 24 and 20 s, and on the slowest machine after up to 113 s. Clients' requests took 0.21 to 0.27 s at the median and 1.0 to 1.4 s at 99%.

### Each phase, at the members

Each cell has the half, the 90% and the last that stayed up, and then the phase's shares: computing, system and stolen and lab, line and disk, waiting.

| Until | Calm (1) | One late report (3) | 2% late (4) | Spoiled (5) |
|---|---|---|---|---|
| A quorum's lists | 0.26, 0.32, 0.45; 26/59/5/9 | 0.28, 0.33, 0.62; 25/62/5/8 | 0.57, 0.67, 1.3; 22/71/4/3 | 0.40, 0.56, 1.7; 42/57/0/0 |
| The proposal | 0.49, 0.54, 0.63; 15/22/5/59 | 0.55, 0.63, 0.81; 15/26/5/55 | 0.86, 0.95, 1.3; 15/36/9/39 | 0.89, 0.96, 2.2; 33/50/4/12 |
| The block | As the proposal | As the proposal | 1.25, 1.4, 2.1; 13/37/6/44 | **3.1, 4.7, 7.8;** 25/57/9/10 |
| Notarized | 0.79, 0.89, 1.0; 43/55/0/2 | 0.88, 1.0, 1.1; 40/58/0/2 | 1.6, 1.7, 2.1; 44/55/0/1 | 4.3, 4.4, 5.7; 51/49/1/1 |
| Decided | 1.1, 1.2, 1.4; 30/70/0/0 | 1.2, 1.4, 1.7; 30/70/0/0 | 2.0, 2.2, 2.7; 30/70/0/0 | 4.5, 5.2, 7.8; 36/64/0/0 |
| Judged | 1.3, 1.6, 1.9; 39/61/0/0 | **5.0, 7.1, 11.6;** 66/33/0/0 | **6.0, 8.1, 17.7;** 64/37/0/0 | **8.4, 14.7, 22.6;** 64/37/0/0 |
| The table | 1.9, 2.1, 2.8; 50/40/3/7 | 6.0, 6.7, 7.4; 23/29/2/45 | 6.6, 7.5, 9.3; 28/30/3/40 | **10.5, 11.5, 12.6;** 15/25/3/57 |
| Fetched | 2.0, 2.2, 3.1 | 6.0, 7.0, 8.6 | 6.7, 8.0, 11.1 | 10.6, 11.8, 13.3 |

A second early judging is not needed to explain the last run: with none under way at the close (epoch 6), the spoiled wait is still 13.1 s. In hourly epochs it starts 30 s before the close.

## The brief's own load, on lossy lines

164 machines had 9,000 relays, unevenly: 830 on the largest, and 94 machines had seats. The eight largest had more cores and no cap, since their probes are 30 times as dense in epochs of 120 s, but the node was held to one core around each close.
From epoch 3 to 9, 1.5% of the packets were lost each way, and from 3 on a tenth of the disks had 100 IOPS.

| Epoch | Limit | Half | 90% | 99% | Last up | Verified, % | Without packets |
|---|---|---|---|---|---|---|---|
| 2: calm, no loss | 0.35 | 1.5 | 1.7 | 1.9 | 1.9 | 94.5 | 95.3 |
| 3: calm | 0.35 | 1.6 | 1.7 | 2.0 | 2.0 | 94.4 | 95.2 |
| 4: nodes with 2% of the relays wake at the cutoff | 0.35 | 3.1 | 3.4 | 3.7 | 4.1 | 95.1 | 95.1 |
| 5: spoiled, in view 3 | 1.24 | 4.9 | 5.0 | 5.4 | 5.6 | 94.7 | 95.1 |
| 6: spoiled, with ten times the clients | 1.24 | 6.9 | 7.5 | 8.5 | 8.9 | 95.2 | 95.1 |
| 7: spoiled, and the largest loses power mid-epoch | 1.24 | 4.0 | 4.1 | 4.5 | 4.7 | 95.6 | 95.1 |
| 8: spoiled, and **all** lose power at the close, for about 12 s | | 24.2 | 25.5 | 28.2 | 29.1 | 94.7 | 95.0 |
| 9: spoiled | 1.24 | 4.1 | 4.3 | 4.6 | 4.7 | 95.0 | 95.1 |
| 10: spoiled, no loss | 1.24 | 4.1 | 4.2 | 4.6 | 4.7 | 95.2 | 95.2 |

**Loss and slow disks cost 0.15 s or less.** Every epoch had one verdict, and no false claim was accepted. Each report that was handed in had one fate, and every timely one was saved. Five epochs verified under 95%, as is known.
The crowd got 94% of 328,000 requests served, in 0.22 s at the median and 1.4 s at 99%. It ran on the nodes' own cores, so its 4 s overstate its cost.

## Beside release 0.4.0

On 32 idle cores they took turns, with `driftway-lab run --relays 3000 --nodes 24 --epochs 1 --epoch-seconds 36 --warm-up-seconds 5 --family spread --seed 5 --worker-threads 1 --line-mbit 10 --relays-per-line 1000 --two-reports --stall`.

| | 17068b00 | b1dc2578 |
|---|---|---|
| A client can fetch, at the slowest node, s | 2.21, 1.51, 1.71 | 1.53, 2.23, 2.15 |
| The verdict's own bytes, at the median node | 2.01, 1.45, 1.65 | 1.56, 2.22, 2.24 |
| CPU for the run, s | 731, 740, 734 | 694, 686, 687 |
| Verified, % | 92, 81, 63 | 98.8, 98.8, 98.9 |

The waits overlap, and nearly all of their spread is before the decision. So three runs show no gain, and cannot rule out a small loss. Release 0.4.0's probes were up to 12 ms late at the median.

## What would gain most

The sizes are measured. That a change would remove all of one is a guess, since none was built.

| | Change | What it removes | Files |
|---|---|---|---|
| 1 | **Make a close independent of the number of roster changes.** Let the leader wait without recomputing. Take the names out of the lists: agree on them during the epoch, or send a list as its difference from one that the receiver has. | 158 s of 163 under joins and other changes, and 13 s of 18 under joins alone. Lists alone take 5.8 s and 23 MB there, and 1.9 s under a full quota of other changes, against 0.3. | `src/protocol/epoch/proposer.cc`, `change_supply.cc`, `src/protocol/peers/short_lists.cc`, `gossip.cc`, `src/log/list.h` |
| 2 | **Agree on the block before the hour, and judge once.** Reports are due 150 s before the close. In the calm epochs 99% of the nodes had all of them within 2 s of when they were due. With the cutoff a minute sooner, every wait in the first table would end before the hour, and the early judging could go. | All of the wait as a client sees it, and one or two of a member's two or three judgings. The measurements are no older. The wait from the cutoff stays, so this moves the work and does not speed it. Reports have 90 s of slack for 150. | `src/protocol/common/timeouts.h`, `epoch/cutoff.cc`, `epoch/speculation.cc`, `src/log/inclusion.cc` |
| 3 | **Do not judge everything for one late report.** Either save it but judge only the reports that an earlier round of lists named, or redo only what it touches. Both change the rule or the format, and the first must also fix which of two reports counts. | 3.7 s of 6.0 at the median member in epoch 3, and 4.0 of 6.7 in epoch 4. We guess that no real epoch of 23,000 nodes is calm. | `epoch/speculation.cc`, `src/log/judging.cc`, `src/rule/` |
| 4 | **Serve the table on f + 1 signatures.** The block is final by then, and the verdict follows from it. The seal now waits for the 171st of about 200 live seats. | From the 86th seat's being able to sign to the 171st: 1.9 to 2.0 s when spoiled, 0.7 to 1.0 s with late reports, and 0.5 to 0.9 s at 9,000. But 86 colluding seats could then forge a table, where it takes 171 now. | `epoch/sealer.cc:80`, `epoch/table_flood.cc`, `src/log/aggregate_seal.h`, the clients |
| 5 | **Settle double reports before the close.** Announce a short digest of each range of reports, and let all keep the lesser of two. | From the proposal to the notarization a spoiled epoch takes 3.4 s, against 0.3. A member gets 562 KB of pieces and 349 KB of offers and requests. Colluders who send their second reports at the cutoff would keep this cost. | `src/protocol/peers/gossip.cc`, `piece_fetch.cc`, `common/pool.h` |

**Votes from all to all** come after these. They and the lists are about 200 KB and 0.4 s of a member's own CPU in a calm epoch, and 0.9 s more in the kernel, the tunnel and the host. That is most of a calm epoch's excess, but a tenth of a spoiled wait.
Because the core is shared, a judging of 2.4 s of CPU takes 4.3 to 4.6 s. Collectors would help there, and more with 230 members.
