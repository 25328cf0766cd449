# How clients find and share the mirrors

**Problem.** Clients tried a fixed list in order. `bench/client/peak_in_namespaces.sh` gave 0.1.0 the first minute of an hour
at a fiftieth of its size: 20 mirrors, 8,000 clients, the busiest mirror cut off after 20 s. With three colluding mirrors,
7,967 clients had no current verdict after 30 s, and with none 7,928.

## Roofline

400,000 clients in a minute are 6,667 a second. A default node sends 625 KB a second.

| Refresh | Nodes needed, fully used | Use of the 800 that are left of 1,000 |
|---|---|---|
| 97 KB, as in 0.1.0 at a change of committee | 1,035 | 129% |
| 31 KB, the [table](client-table.md) at a change of committee | 331 | 41% |
| 13 KB, the table in other hours | 139 | 17% |

So spreading alone cannot do it, and nearly every node must serve: being a mirror is the default. A fifth of the mirrors
are useless, so 4% of clients meet two first and 0.8% three. The wait at 99% is two hedges and a download: 0.8 s and two round trips.

## Runs

All shared 32 cores with builds and other runs, at loads of 25 to 400, and the links have no delay. Clients that wait for a core
count as waiting. Rows marked * had an earlier table, of the same size.

| Design | Without the verdict, of 8,000 | Wait at 99% |
|---|---|---|
| Spread and hedged, with 97 KB and no backing off | 7,876 | |
| The table, spread, no hedge (`kUsualDirectWait` of an hour)* | 486 | Over 30 s |
| The table, hedged, a fixed list (`FIXED_LIST=1`), starved of CPU | 29 | 27 s |
| All of it: three runs | 0, 0, 0 | 0.83, 1.57 and, starved, 18.5 s |
| The same* | 9, 0, 0, 0 | 0.87, 0.92, 1.59 and, starved, 6.4 s |
| At a change of committee | 0, 0* and, starved, 2,452 | 1.74, 1.02* and over 30 s |
| 2% were away for a month (0.9 MB each) | 0 | 0.84 s, and 2.7 s for those |
| 61% of the mirrors stall (3,616 clients) | 0 | 2.8 s |

The 9, and waits of 26 s in another run, were most likely the benchmark's: a bridge takes a new hardware address when a
port leaves. They have not recurred since it has a fixed one.

A node behind a 10 Mbit/s queue, saturated by downloads (`bench/node/probes_beside_downloads.sh`), had minima 0.35 ms too high at the median
and 2.2 ms at 99%, against 0.26 and 1.1 ms without downloads. 98% were verified both times.

At 1ae3ac8 the ordinary hour ran three times on 8 cores of its own, while a lab cluster used the machine's other 24. All 8,000 clients
got the verdict each time. They waited 0.02 to 0.03 s at the median, 0.82, 0.83 and 0.83 s at 99%, and at most 1.23, 1.25 and 1.24 s.

## What failed, and what is open

The first design went straight on after every 503. Under overload 98% got nothing, although the lines were full. A refusal
costs the line some hundred bytes, and each client collected one from every mirror every 5 s. `Refresh::back_off` answers that, and
without it the code is that design. Its gain was not measured alone.

**Hedging can still feed an overload.** In the starved run at a change of committee, clients began up to 8.7 s late, every download
looked slow, and the nodes sent 680 MB in place of 256. Long paths may do some of that too, which only a run with real delay can show.
Two causes were found by reading, and mended. A change of committee takes two files in turn, and both had to fit into one wait: the wait now
starts again after a source's first file. And a client that woke late took its own delay for the source's: it now waits again. Each gives
one download in place of two or more in `tests/client/refresh_test.cc`.
The price is that a colluder who sends one true file and then stalls holds a client for two waits, not one.

## With delay, and starved again

The clients now have round trips of 40, 100, 200 and 300 ms, a quarter each, to every mirror. That is an assumption, with no loss or jitter. The five cases ran side
by side, three times, each on cores of its own of a machine that did nothing else. A client takes 28 to 30 ms of CPU here, loading and saving
included, so they need 3.9 cores. The starved cases had 3 for clients and nodes together (`CORES`), and the others 7.

| | Without the verdict after 30 s, of 8,000 | Wait at 99%, s | Nodes sent, MB |
|---|---|---|---|
| An ordinary hour | 0, 0, 0 | 1.24, 1.23, 1.24 | 98, 97, 98 |
| A handover, before the two mends below | 0, 0, 0 | 1.66, 1.58, 1.57 | 331, 333, 331 |
| A handover | 0, 0, 0 | 1.57, 1.56, 1.56 | 331, 330, 331 |
| A handover, starved, before | 5,766, 4,197, 3,890 | Over 30 | 615, 640, 652 |
| A handover, starved | 4,872, 1,358, 2,385 | Over 30 | 596, 509, 576 |

Delay costs 0.4 s at 99% in an ordinary hour. At a handover it costs 30% more bytes, since far clients hedge, and both sources then send both files.
Three more runs of each hour on a busy machine took up to 1.25 and 1.65 s at 99%, and also served everyone: 48,000 of 48,000 for each.

Two more faults of a starved client were found by reading, and each has a test. They were measured only together.

- One that lost its CPU just after asking a source asked the next without looking for the answer. It now always looks first.
- The last mend went too far: one that always woke late never hedged, so a staller held it for 20 s, and a dripper for longer. Lateness now
  excuses the sources once for each that is asked, for longer the later it woke, up to eight waits.

**Starved runs still fail.** Most of that is the shortage itself: the work takes over 80 s of those cores, and thousands of threads share them evenly, so nearly all
finish late. A client's CPU rose only to 31 to 36 ms, so hedging takes little from the others. But the nodes still send 1.5 to 1.8 times as much, since they starve
too and really are slow. One pair on a busy machine, with 5 cores each that other work shared, went the other way: 788 unserved before, and 4,214 after.
Starving only the nodes was not run.

**A peak that fills the lines still fails.** Two single runs at a handover offered just what the honest lines can carry, 2.5 times the target's load on each.
With `MACHINES=400`, 18,131 of 20,000 had no verdict after 30 s. With `http_mbit = 2`, 6,299 of 8,000 had none, although the nodes sent 257 MB, about enough for all.
The machine's load passed 900 in both, and clients began up to 20 and 8 s late, so CPU played a part and we did not find what used it.
A third run, with `MACHINES=2000` and `http_mbit = 1`, had CPU to spare: 698 of 4,000 had none, the median wait was 11.7 s, and the nodes sent 167 MB where 122 would do.
Our guess at that waste: a crowded node
admits an update and makes it wait 300 ms, which with a round trip outlasts the hedge, so the lines carry copies. Untried: let a client that has met a 503, or has one
source's first file, hedge more slowly.

## Not built

| Option | Why not |
|---|---|
| Choose by relay, which keeps colluders to 15% | A node with 500 relays would get 370 clients a second, and serves 48. So one relay a node is named, and an address block counts once. The price is the row of 61%. |
| A list of mirrors beside the table | A port in each row never changes, and so adds nothing to an update. It also cannot name an address that was not measured. |
| Let bytes received put off the hedge | Junk would buy a colluder as much time as it liked. The client's own clock says whether it needs a large file. |
| Remember good mirrors | Colluders would behave until they were chosen, and then watch the same clients every hour. |
| Hand a busy source's files to the next | A forged update would make honest nodes send the month's handovers. Nodes finish what a connection began instead. |
| Everyone downloads the same, always | 0.9 MB an hour. Fixed names leave a few classes of client. |
| Follow any redirect | A mirror could aim every client at a third party or a home router. |
