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

The other waits were then read at their hourly values too. None that is longer than two minutes lies on the way to agreement:

| Wait | Hourly | Why it holds up no recovery |
|---|---|---|
| A new store's draw for an incoming seat, or in a stall | 62.5 s | It only frees keys for later epochs, and lets `status` name the pause. |
| Go-betweens for unlinked members, and a second bare pledge | 60 s from the close | They run beside the wait for a dead link, and do not follow it. |
| A far close is given up, or a leap of the clock doubted | 300 s, 60 s | The first applies only where no quorum can be heard, so the fault is not over. |
| Asking again for old epochs in a stall | An hour | It repairs copies, and no vote waits for it. |
| A stall is declared, and `.restart` files are read | 10 and 5 minutes | The guide promises those, and a restart's bound is two epochs. |
| A view after a slow round | 100 s | This one can, and is [an open bug](bugs/a-pause-lengthens-views-after-a-quick-one.md). |

`simulate --defaults` plays hourly epochs, terms of a day and 48 recent epochs. Seeds 4 to 40 of `--restarts` kept every promise, and in seeds 8 to 40 all nodes agreed within 15 s of healing.
`faults.hourly` takes real nodes through a restart and the operator's word at those settings, in about 20 s each, by starting them with a later clock.

## A hostile proposer in a small network

Up to 300 regulars, the proposer picks just over half of them. So colluders of over a sixth, which is more than the 15% that the promises assume, can take a third of those seats. Two mends were argued, and neither is built.

- **Seat 60%.** That is safe up to 20%. But every released client checks the number of seats, and the proposer would have to find every last survivor.
- **Let a living relay refuse a record that strikes it out before its turn.** Each relay that the survey misses would then refuse too, so the survey would be a veto again.

## Left as it is

`log/table.cc` picks a doubt's slot by the epoch's number. So after a restart the last eight doubts are overwritten out of order, and one may last up to seven epochs less or more. Every node does the same, and the bytes are sealed.
