# Figures from before the last timing

These were the manual's figures while version 5 was being built. [The manual](../docs/performance.md) has the present ones.

Figures are for 9,000 relays and 256 seats, on one virtual machine with 32 AMD EPYC cores, with the lab's delays and lines.
[The journal](scale.md) has each run, its commit, and the targets that are met and missed.
A *floor* is the least that the network or the hardware allows. † marks a machine that was busy with other work.
Clients' times, and the waits on local nodes, were measured under earlier versions of the rules.
`make everything` builds the programs, and each script under `bench/` states its arguments.

## The wait

This is the time from an epoch's close until a node serves its sealed verdict.

```sh
build/driftway-lab run --relays 9000 --nodes 100 --uneven --epochs 1 --epoch-seconds 60 --warm-up-seconds 12 \
    --deadline-seconds 60 --family spread --out DIR
```

| With | Median | Slowest | Floor |
|---|---|---|---|
| No faults | 1.5 s | 1.6 to 2.1 s | 0.43 s |
| `--two-reports --stall --kill-at 1 --kill-share 0.05 --down-seconds 8` | 4.3 to 4.6 s | 4.5 to 4.7 s | 1.1 s |

Ranges span three runs. Killed nodes are not counted, and took up to 13 s.
Nodes judge before the close, but any colluder can make them judge again by signing two reports. That takes each about 0.5 s, and 100 nodes on 32 cores three times as long.

## Thin lines

Here every line has 10 Mbit/s, and the epoch is *spoiled*: 15% of the relays sign two reports, their seats are silent, 3% of the reports are missing, and the leader and 5% of the nodes lose power at the close.
Every node runs the real protocol in simulated time, on one core. It pays the processor time that its work took, 50 µs for each message, and a set time for each judging. Four hosts are large. HTTP, lost packets and TCP's slow start are left out.
The wait ends when a node serves the sealed table, and leaves out the killed. [The journal](full-size.md) has each phase.

```sh
build/bench/close_bench --spoiled --until-served --relays 30000 --nodes 23000 --judging-seconds 1.3    # 11 GB
```

| Relays | Nodes | Epoch | One judging | Seeds | At 99% | Floor |
|---|---|---|---|---|---|---|
| 30,000 | 23,000 | Spoiled | 1.3 s | 3 † | 5.5 to 5.6 s | 2.5 s |
| 30,000 | 2,000 | Spoiled, and a colluder lists and leads (`--colluders-list`) | 1.3 s | 1 † | 9.5 s | 2.4 s |
| 30,000 | 2,000 | Calm | 1.3 s | 1 † | 1.5 s | 0.7 s |
| 100,000 | 5,000 | Spoiled | 4.5 s | 1 † | 12.8 s | 6.6 s |

Each was decided in the view of its first honest, living leader. Nodes without a seat finish their own judging of a spoiled epoch after about 12 s.
A real node that hosts 300 of 30,000 relays spends 7 s of a core on its 2,000 callers in their first 45 s, and keeps 576 of them (`build/bench/host_bench --seconds 15`) †.

The next runs have real sockets, and their only fault is the two reports. All 300 nodes share the 32 cores, which explains most of the time after the block is decided.

```sh
build/driftway-lab run --relays 9000 --nodes 300 --epochs 1 --epoch-seconds 330 --warm-up-seconds 200 --deadline-seconds 300 \
    --family spread --least-verified 0 --most-accepted 1 --two-reports --line-mbit 10 --seed 5 --out DIR
```

| `--line-mbit` | Runs | The slowest node has the decided block | The seal | Serves the verdict |
|---|---|---|---|---|
| 100 | 1 | 4.6 s | 13 s | 19 s |
| 10 | 3 | 4.5 to 5.0 s | 11 to 12 s | 17 to 18 s |
| 2 | 1 | 8.8 s | 15 s | 22 s |

In a calm hour with 30,000 relays on 50 nodes (`build/bench/network_bench --relays 30000 --nodes 50`), a node takes in 7.3 MB, of which 6.0 MB are the reports and dealings themselves. The median node sends 5.2 MB, and the busiest 24 MB.

## Separate machines

Here 30,000 relays and 256 seats ran on 500 virtual machines, each with one core and a line that the lab limits to 10 Mbit/s. A real network of that size would have about 23,000.
Each release ran once, with epochs of two minutes, and this one before the rule's last fit. [The journal](where-the-time-goes-again.md) has the commands, each phase, and what to speed up.

The wait ends when a client has fetched the node's new hourly file. Killed nodes were down for 10 s.

| Epochs | Half of the nodes | 90% | 99% of those that stayed up | The last | Floor |
|---|---|---|---|---|---|
| One calm | 2.5 s | 2.6 s | 3.0 s | 4.3 s | 0.37 s |
| Three spoiled | 7.7 to 8.5 s | 8.0 to 8.8 s | 8.4 to 9.2 s | 13 to 17 s | 2.7 s |
| Two spoiled, with release 0.4.0 | 12 s | 12 to 13 s | 14 to 16 s | 31 to 33 s | |

**The spoiled wait misses its target of 8 s at 99%.** Most of it goes to members that vote and judge again, while the others wait for them. The machines' tunnels, their hosts and the lab took 45% of a member's time.
Routes that need the node's own judging answered after 14 to 15 s at 99%. A real cap of 10 Mbit/s in place of the lab's made no difference to the wait, on 100 machines with 9,000 relays.

In every epoch all living nodes served the same verdict. It verified 94.7 to 95.6% of the honest relays, and accepted no false claim.

| With 60 relays a node | Median | Worst |
|---|---|---|
| A client's request in the 20 s from a close, with 4.4 a second for each mirror | 28 to 30 ms | 0.4 s at 99%. Up to 3% were not served. |
| CPU for one judging | 1.7 s | 4.2 s |
| CPU for an epoch | 17 s | 31 s |
| Traffic in an epoch, both ways and with probes | 33 MB | 40 MB |
| Peak memory | 217 MB | 242 MB |

## Clients

### A refresh

A refresh is one request. These are all of HTTP's bytes, both ways and with handovers, in KB, as means over a term. In each epoch 0.25% of the honest relays are replaced.
The floor counts only the signatures, the committees' keys, and the ids and addresses that are new to the client.

```sh
build/bench/refresh_size --relays 30000 --family spread --set churn=0.0025 --seed 9101
```

| Away for | Share of clients | 9,000 relays | Floor | 30,000 relays | Floor |
|---|---|---|---|---|---|
| An hour | 40% | 11 | 7 | 17 | 8 |
| Two to six hours | 35% | 15 to 22 | 10 | 29 to 45 | 14 |
| A day | 20% | 46 | 30 | 97 | 55 |
| A week | 4% | 203 | 167 | 402 | 314 |
| New, with a checkpoint of up to 30 days | 1% | 676 | 430 | 1,212 | 934 |
| **The mean** | | **35** | 23 | **68** | 41 |

That is one seed at 9,000 and two at 30,000.

### Each interface

A whole run starts the program, refreshes from a node on loopback, saves its state and lists Germany's relays. At 9,000 relays that takes 32 to 38 ms from C, 45 with the command and 108 from Python, on two Xeon cores † (`bench/client/interface_time.py`). [The table below](#routes-and-commands) has other sizes.
The static library adds 1.6 MB to a stripped program.

Renewing a checkpoint from its pins takes 8 KB with a key. From three hosts it takes 1.3 MB and 0.6 s after 60 days, and 14 MB and 6.7 s after two years (`build/bench/renewal_cost`).

### Twenty million clients

This is 30,000 relays and 1,000 mirrors, scaled down to a few mirrors with 20,000 clients each. The client's and the mirror's own code run in virtual time, with no packet loss.
Mirrors have an `http_mbit` of 3, 4 or 5, and round trips take 40 to 300 ms. In each run every client ended with the sealed table. *Useful* bytes are those that gave some client its table.

| `build/bench/client_crowd` | Median wait | At 99% | Slowest | Floor | Useful |
|---|---|---|---|---|---|
| `peak`, three seeds: each client comes every 75 minutes. Of 20 mirrors with uneven shares, three never answer, and the busiest dies. | 0.8 s | 19 to 21 s | 64 to 98 s | 3 s at 99% | 96 to 97% |
| `peak --teasers`: those three send junk that seems about to end. | 0.8 s | 35 s | 197 s | 3 s at 99% | 98% |
| `peak --load 13 --minutes 1 --mirrors 7`: a minute at ten times the capacity | 197 s | 761 s | 900 s | 627 s for the slowest | 87% in that minute |
| `stall --mirrors 3`: after six hours without a seal, all want the next verdict. | 22 min | 52 min | 56 min | 51 min for the slowest | 97% |

In an overload, a client that still has a valid verdict gives up after four minutes, and comes back within five more. During the stall, retries take 31% of the mirrors' limits. With the packets' headers, no mirror sent over 6.5 Mbit/s.

### One mirror

A default node that is asked for ten times too many hourly files of 10 KB serves 58 a second †, and its limit allows 59. Then 98.6% of its bytes are useful, or 79% with the packets' headers (`bench/http/remote_refresh.py LOG --epoch 5 --rates 586`).

## A node

This is what one relay's node costs on one core †, without a seat and with one or two peers. Epochs were cut to a minute or less, which leaves out an hour's idling.
Each figure is one run, from before the rule's last fit. Release 0.4.0 ran version 4, in turn with this one at 30,000 relays. [The journal](node-memory.md) has the earlier runs, and what keeps these from their floors.

```sh
bench/node/volunteer.py build/driftway-audit DIR --relays 100000 --nodes 2 --epochs 2 --epoch-seconds 60
```

| Figure | 30,000 relays | 0.4.0 | 100,000 | 0.4.0 | Floors |
|---|---|---|---|---|---|
| CPU for an epoch, s | 4.5, 4.7 | 7.2, 6.4 | 13 | 21 | 2; 7 |
| Peak memory, MB | 170, 171 | 225, 216 | 499 | 712 | 45; 145 |
| The same, with every route used | 221, 227 | 375, 392 | 612 | 888 | The same |
| An explanation just after every other route, s | 0.7, 0.8 | 36, 24 | 4.0 | 15 | |
| A restart, s | 0.7, 0.6 | 0.7, 0.7 | 2.6 | | 0.6; 2 |
| A new node at 10 Mbit/s, s | 21, 18 | 32, 22 | 59 | | 12; 39 to download a state and a block |

These costs grow in step with the relays, of which there can be 250,000. A node counts on 40 MB and 5.6 KB a relay. `status` fails once that is three quarters of its memory, and it does not start if memory and swap are less.
An explanation that meets the node's own judging can add 2 KB a relay to the peak.

With 500 relays on a machine, a reported round trip exceeds the injected one by 0.06 ms at the median and 0.17 at 99% † (`driftway-lab probes --relays 1000 --machines 2 --mbit 500 --one-address --jitter-ms 0 --window-seconds 85`).
A new node's start grows with the log's age (`bench/node/catch_up.sh`).

## Routes and commands

One benchmark times every route, command and library call. These are its milliseconds of CPU, for the node and the command together, from single runs †. A route's repeated answer costs only its sending.

```sh
build/bench/month_log 30000 LOG --last-epoch 4 && bench/node/every_call.py build LOG
```

| Call | 1,000 relays | 30,000 | 100,000 | What bounds it |
|---|---|---|---|---|
| `refresh/1`; `refresh/new` | 4; 20 | 10; 70 | 60; 220 | Packing a table |
| `verdict.json`; `state` | 10; 3 | 120; 80 | 380; 270 | 0.4 KB a relay |
| An epoch's first explanation, if the node has no notes on it | 150 | 1,700 | 5,300 | One judging |
| An epoch's first preview; a later one | 110; 80 | 970; 890 | 2,300; 470 | One schedule; judging a sample two to four times |
| `history changes` | 16 | 50 | 190 | Reading the history |
| `fetch`; `watch --once` | 23; 28 | 100; 200 | 300; 650 | Hashing a table |
| A choice in the library | 0.2 | 3 | 7 | One pass over the table |
| `doctor` | 160 | 780 | 2,300 | Reading the genesis, a state and the directory |
| `judge` | 150 | 2,000 | 7,200 | One judging |
| `export` or `recompute` of an epoch | 1,100 | 3,700 | 10,000 | The dealings, the signatures and one judging |
| `history round-trips` | 1,200 | 5,900 | 19,000 | The same, and 80 rows a relay |
| `init --fleet` of every relay; `genesis` | 270; 350 | 8,700; 9,200 | 28,000; 32,000 | A key's proof for each relay |

`export`, `recompute` and `history round-trips` take 7 KB of memory a relay.

## Disk

This is what an epoch took at 30,000 relays under version 4, on average over a day (`volunteer.py --rules 4 --epochs 23`). It grows in step with the relays. Under version 5 a state takes 2.7 MB in a log's first epochs, where version 4's takes 1.0.

| Block | State | Verdict | History | In all | Floor |
|---|---|---|---|---|---|
| 5.2 MB | 1.1 MB | 0.3 MB | 0.01 MB | 6.6 MB | 3.3 MB |

So an archive grows by 58 GB a year. Other nodes keep a share, which is planned to stay under 16 GB. Its epochs lie further apart, so each takes more, up to 14 MB.
A node with over 25 relays may pass 16 GB within five years.
In five simulated years with 1% of the nodes replaced daily (`driftway-lab churn --nodes N`), no
epoch was lost. The fewest honest copies were 8 among 300 nodes, and 47 among 1,000.
Each node's history comes on top of its share.

Real wide-area TCP and small processors are not measured.

## The wait under release 0.5.0

| Relays | Nodes | Epoch | Wait, s | Floor |
|---|---|---|---|---|
| 9,000 | 100 on one machine | Calm | 1.8 to 2.0 | 0.43 |
| 9,000 | 100 on one machine | Spoiled | 4.1 to 13 | 1.1 |
| 30,000 | 500 machines | Calm | 3.0 | 0.37 |
| 30,000 | 500 machines | A few reports come at the cutoff | 8.3 to 9.8 | |
| 30,000 | 500 machines | Spoiled, with those reports too | 12.8 to 12.9 | 3.2 |
| 30,000 | 301 machines | Two reports, after a loss of 40% and a restart | 10.5 to 12.2 | 3.0 |
| 30,000 | 23,000 simulated | Spoiled | 6.2 to 6.8 | 3.0 |
| 30,000 | 2,000 simulated | Spoiled, and a colluder leads | 9.5 † | 2.4 |
| 100,000 | 5,000 simulated | Spoiled | 15.0 to 15.2 | 8.3 |

At 9,000 relays both rows miss their targets. Release 0.4.0 took 1.4 to 20 s and 7.8 to 22 s.
Otherwise each node has 10 Mbit/s and one core, but for twelve machines with two. In the simulation 3% of the reports are missing.
**On machines the spoiled wait misses its target of 8 s,** since members vote all to all while they judge.
Explanations and receipts wait for the node's own judging, which took 15 to 27 s at 99% unless the epoch was calm.
The calm row is from [an earlier run](where-the-time-goes-again.md), whose rule judged a fifth faster. There a spoiled epoch without late reports took 8.4 to 9.2 s, and 14 to 16 under release 0.4.0.

```sh
build/bench/close_bench --spoiled --until-served --relays 30000 --nodes 23000 --judging-seconds 1.8  # 11 GB
build/driftway-lab run --relays 9000 --nodes 100 --uneven --epochs 1 --epoch-seconds 60 --least-verified 0 --out DIR
```

The simulation runs the real protocol. It charges each node its processor time, 50 µs a message and a set time for judging. It leaves out HTTP, lost packets and TCP's slow start.
[The machines' run](thousand-machines.md) has its own commands. In it every survivor had a verdict 1.93 epochs of two minutes after the [restart](../docs/restart.md)'s command.
