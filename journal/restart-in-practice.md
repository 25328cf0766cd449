# Making a restart happen

[The restart](restart.md) never forked in about 160 tries on real nodes. But it often did not happen, or left nodes behind. None of these decisions changes what is valid.

## Gathering endorsements

With 10 regulars among 410 relays, no node counted over 20% of the 70% that had endorsed. Endorsers swapped only over the overlay.

| Option | Result |
|---|---|
| Flood endorsements through every node | Colluders could make each node check and hold records of their own, without end. The first design lost for that too. |
| Every node that is asked for the record passes it on | It mends the maintainers' way. But if each operator endorses by hand, the newcomers are never asked. |
| Endorsers dial eight electors, drawn anew each minute | It mends both ways. But regulars with only IPv4 cannot dial those with only IPv6. |
| **Both of the last two** | Both cases of `GathersEndorsementsAmongManyNewcomers` pass. |
| Dial only electors whose endorsements are lacking | Not built. Near the quorum nearly all of those are dead. |

## The survey

`restart` asks each node whether it is there, to pick living seats and to keep maintainers from a hopeless record. A failed record is not free: its endorsers stop pledging. But no one machine can reach every node.

| Option | Result |
|---|---|
| Let `--force` pass a low count, and no more | The seats are then picked blind, and every maintainer must override a warning. |
| Count every pledge of the stalled epoch | Relays that reported and then died would count. That is the usual way for an epoch to stall. |
| Flood signed stances | It would reach everybody. But a node of release 0.5.0 closes a link that brings a new message. |
| Ask once for each `session` in a greeting | A liar could answer first under a large node's session, and hide its relays. |
| **Ask at every known address, and fall back on pledges** | Built, as below |

A living node sends a bare pledge a minute after the close, through the overlay, so that reaches the maintainer's node from anywhere. It counts only if the answers are no quorum, and only for a relay whose addresses neither answered nor refused. Earlier pledges only guide the choice of seats.

Two guesses were wrong. The maintainers' node need follow no directory, so the command also reads the edition beside `--out`. And Asio's stream takes a dial that runs out of time for a success, so dead addresses first seemed to have answered.

A node with 150 addresses was heard on 80, and is now heard on all. It refuses about 3,000 links meanwhile.

## Waits, at their hourly values

All nodes must agree within two minutes of a fault's end.

| Wait | Was | Is |
|---|---|---|
| For a dead link to time out, and the next dial | 62.5 + 10 s | The same |
| After a peer has hung up four times | 600 s | 45 s, unless the node can do without it |
| Before a close, for a restart's proof | 150 + 8 s | 20 + 8 s, or none |

A plain cap of 45 s was rejected by arithmetic. A host of 15% of 9,000 relays turns about 6,000 nodes away, and would greet 130 of them a second through every epoch.

## Left as it is

`log/table.cc` picks a doubt's slot by the epoch's number. So after a restart the last eight doubts are overwritten out of order, and one may last up to seven epochs less or more. Every node does the same, and the bytes are sealed.
