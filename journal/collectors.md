# Fewer messages between the close and the seal

At 30,000 relays [a calm close took 3.7 to 4.1 s](close-baseline.md), against a limit of 0.4. Members were busy, and most of their time went to the kernel, and to the step that each message brings.
Dividing that run's phases by their messages gives about 500 µs for each one sent or received. A micro-benchmark on loopback gives 30 to 50 to receive one. Volunteers' machines lie somewhere between, so every option was tried at both 50 and 500 µs.

All figures are from `close_bench --relays 3000 --nodes 700 --until-served`, which has about 210 members, lines of 10 Mbit/s, trips of 84 ms and a judging of 1.3 s. Waits are seconds until 99% of the nodes serve.
*Late* adds one report 3.3 s before the close, so that every member judges. *Spoiled* is `--spoiled --late-reports 60`. Nothing here was timed on separate machines.

## What a member sent

It received about as many.

| Messages | Before | Now, calm | Now, late |
|---|---|---|---|
| Lists | 209 | 209 | 209 |
| Votes to notarize, and to finalize | 418 | 418 | 74 |
| Openings | 209 | 211 | 45 |
| Endorsements | 209 | 209 | 209 |
| Certificates | 0 | 4 | 5 |
| Progress | **878** | 333 | 351 |
| Offers and requests | 49 calm | 50 | 112 |
| All, with the table | 2,130 | 1,620 | 1,190 |

Of the progress that is left, 209 share a packet with the list. A member checked the signature of each list, vote, opening and endorsement: about 1,250 in all, at 55 µs. It now checks every list, and of the rest no more than a round needs.

## What each change gains

Where a cell has three figures, they are of three seeds. The others are single runs. The programs after the change also had the shorter lists, which play little part without roster changes.

| Change | Case | 500 µs, without | With | 50 µs, without | With |
|---|---|---|---|---|---|
| A step is told at once only to neighbours and 16 others, and late votes are not checked | Calm | 2.39, 2.34, 2.35 | 1.97 | 1.22, 1.15, 1.18 | 1.17 |
| | Late | 3.72, 3.69, 3.67 | 3.37, 3.33, 3.32 | 2.25, 2.25, 2.23 | 2.24, 2.18, 2.17 |
| | Spoiled | 6.29 | 5.57 | 4.13 | 4.02 |
| Collectors, while a member judges | Calm | 1.97 | 2.01, 1.95, 1.94 | 1.17 | 1.21, 1.21, 1.20 |
| | Late | 3.37, 3.33, 3.32 | 2.97, 2.97, 2.95 | 2.24, 2.18, 2.17 | 2.15, 2.13, 2.11 |
| | Late, with a judging of 0.7 s | 2.72 | 2.53 | 1.61 | 1.59 |
| | Spoiled | 5.57 | 5.28 | 4.02 | 3.93 |
| No leader is passed over while the view before is being finalized | Spoiled | 5.37 | 5.16 | 3.98 | 3.94 |

`--collectors 256` turns them off. So where messages are cheap, a calm close gains nothing, and loses up to 0.04 s to the certificates that collectors send in any case. A collector cannot tell whether its members count on it.

The last row was a surprise in the counts: a spoiled close had two rounds of votes to nullify, for one dead leader. After a notarization the next view begins at once, and its leader had sent no list. That round came just when the votes to finalize did.
Its cost is a second more for a dead leader that follows a view which was notarized and not finalized. A colluder in its place could always use the whole view.

The links' thread was also woken whenever the protocol had consumed a message. It now learns that at its next read. On one core with 200 links, a message of 120 bytes took 47, 48 and 57 µs and 4.4 switches of threads, and now takes 43, 41 and 43 µs and 2.6.

## Collectors lose when there is nothing to hide them behind

We first sent every round through 32 collectors, expecting that to be most of a calm close's cure. It cut a member's messages to two fifths, and made the close slower.

| Calm, with 225 members | 500 µs | 50 µs |
|---|---|---|
| Before | 2.44 | 1.15 |
| From all to all, with less progress | 1.99 | 1.13 |
| Every round through collectors | 2.35 | 1.79 |

A collector must still receive 171 messages, so only the sending is taken off the path. Then it adds a trip, and 14 certificates of 11 KB are 0.12 s of its line. A round takes 0.3 s, where it took 0.14.
What collectors save is the other members' cores, and that counts only while those judge. So a member uses them if its judging should last another 0.6 s, going by its last forecast. Endorsements follow the judging, and always go to all.

Each member has two collectors, so a quorum is served even if a quarter of the seats are silent. For the rest, and if all collectors fail, gossip does what it always did. No message is new.
A forecast can be slower than the judging that follows it. The member then uses collectors for a round too many, which costs up to 0.2 s.
Nodes of release 0.5.0 send to all, and pass nothing on. With half of the members made to act so, the late close took 3.27 s at 500 µs and 2.19 at 50: between the two designs.

## Options that lost

[A patch](collectors/flood-and-openings.patch) has the two that needed code.

| Option | Result |
|---|---|
| Openings to half of the members, since 86 are enough | Calm: 1.99 to 1.94 at 500 µs, and 1.21 to 1.22 at 50. With a third of the seats gone, half is too few. |
| 16 collectors, and one for each member | Late: 2.87 for 2.88, and 2.15 for 2.15. It leaves a quarter of the members unserved when a quarter of the seats are silent. |
| Push the table at the line's whole rate, two links at a time | From the members to 99% of 1,440 nodes: 0.53 s for 0.56 to 0.62, and 15% more bytes. That is near the noise, and the line also carries the block. |
| A grid: votes along a row, and each row's along the columns | On paper. A silent member loses a whole row for its column, so a quorum fails once 18% are silent. A row also cannot tell when to stop waiting. |
| Check a certificate as one batch | On paper it saves 4 ms of 9. A batch takes signatures that a single check refuses, so what is valid would change. |
| Check the openings as a batch, or by their result | Their proofs are in a form that cannot be summed, and the result has nothing to be checked against. All 86 take about 20 ms. |

## Go-betweens in a stall

One member without a link makes all nodes go-betweens once an epoch is a minute overdue. In a stall under long lists that had cost some nodes 40 MB.
We forced a stall of 80 s with 256 seats and short lists. A node without a seat then received 1.2 MB, of which 0.9 were the dealings, once, and spent 0.3 s of CPU. A member sent 2.2 MB of dealings.

We left it so. The promise of recovery allows f linked seats to be silent, and then any one missing member may be the one that a quorum needs. The roll call cannot show that it is dead, since that travels by way of members.
Asking only when one's own vote has found no quorum would not help: a leader whose block fails would ask, and one request is enough.

## What stands before the limit

A calm close still has five rounds from all to all, of 420 messages each. At 500 µs that is 1.05 s of 1.75 at a member, and at 50 µs the trips are most of it. Fewer rounds need another consensus, or signatures that can be summed into one.

From the members to 99% of the other nodes takes 0.55 s with 100 nodes for each member. That is three or four hops, each of a trip, about 35 ms on the line and 32 ms of work. No part of that work is over 13 ms.
