# When a node may call a verdict the latest

## The problem

A node was `caught_up` from the moment that a quorum, or three neighbours, were no further. It stayed so until one of four things happened: a sleep, a skip, a stall after the close, or a median of neighbours two epochs ahead.
Each case was added for one bug. Two more were then reproduced on real nodes: a node that loses every link meets none of the four, and three neighbours on the small side of a partition confirm each other.

## The rule

The word expires, so no event has to be noticed. A node is level while half of the committee has lately said that its open epoch is not sealed. [protocol.md](../docs/protocol.md#which-verdict-is-the-latest) has the details.

## Options

Only the last was built. The others lost on argument, and the chances are exact sums.

| Evidence | Why not |
|---|---|
| A quorum of seats | It is the only word that f liars cannot spoil. But no quorum speaks in most stalls, so every stall would answer 503. |
| More than f seats | With 15% colluders lying, a side with a fifth of the seats would pass. |
| Peers' word alone, with no use of the close | A node that is cut off in mid-epoch would answer 503 for a verdict that cannot have been replaced. |
| Most of eight neighbours, with the unreachable counted against | It misleads 2.7% of the nodes on a side with a quarter of the roster, and refuses 14% when 60% are up. |
| Passing on the neighbours' own `caught_up` | Two nodes can keep each other level for ever. Counting those that are not level against makes one refusal spread to all. |
| Every node calls the roll of seats | Each call costs 256 signatures. It stays as the way for members that cannot link, and for nodes whose draws fail. |
| Seats sign the time, and gossip carries it | Exact for every node, but a new message of 8 KB a minute, which needs right clocks and which 0.3.0 does not send. |
| **Half of the seats, or of the draws, asked in order until the ayes lead by eight** | Sound while colluders hold at most a sixth of the seats. A healthy network needs no more links than before. |

The simulator's checker finds the old rule wrong in 3 of seeds 1 to 90.

## What it costs

- In a stall with under half of the seats up, `latest` answers 503 and clients fall back on `held`. No rule can avoid that and keep the promise, since the node sees just what it would on the small side of a partition.
- A node without a seat keeps about one more link for each of its first draws that is dead, and dials up to 64 while it is in doubt.
- A member that restarts with half of the seats up, but no quorum, waits 8 s before it says `caught_up`.

## Proof

The rule above [could be wrong without end](bugs/half-of-the-seats-prove-no-latest.md). It is now trusted only until 30 s after the close, and its lease adds 25 s. After that a node needs n − quorum + c + 1 seats, where c is the most that 15% of the relays can hold, up to f.

| Option | Outcome |
|---|---|
| A larger sample, or a higher bar for it | With colluders on both sides, a cut-off side can have 48% of the ayes. No sample tells that from a stall with half of the roster up. |
| Proof from the close on | Every node would call the roll at every close. |
| c by the odds, say once in 10⁹ committees | It lowers the bar by about ten seats of 171, which few stalls would notice. |
| A date in `Progress` | Released nodes close a link that brings a new field. |
| **The roll call's signed answers, also from linked seats** | Kept. Released nodes answer them. Where the bar is a quorum, only a node that hears from one asks. |

## The narrower promises, judged again

A model that wrote none of them judged each, and ran the simulator with the narrower checks.

| What was eased | Judgement |
|---|---|
| `latest` in a large network's stall | It stands where no quorum is heard: those seats and f colluders could be sealing elsewhere, and the messages are the same. It was too wide where a quorum is up and slow, and is [restored for members](bugs/a-slow-decision-withdraws-latest.md). |
| A timely verdict after slow clocks are put right | It stands. Those nodes read the same clocks as ones whose right clocks step forward, and only one of the two epochs can be both whole and timely. |
| The simulator's late close | One slow clock excused it. Now it takes so many that the others are no quorum. |
| Its excuse for outside senders' reports | It covered any such report, and hid [a bug](bugs/a-restart-beside-an-outside-prober-suspends-tickets.md). Now the node must have synced no report of that epoch. |
| Its quarantine after a skip without tickets | It stands. The skipped blocks hold the only signs of another store. |
| Its seeds that never switched to version 4 | All switch now. One is excused only if its colluders really got over f seats. |
| Its pauses | They were excused by what nodes believed. Now a fault must have cost each of those stores its ticket. |

## A paused node that did not catch up

Once, a node had not caught up 60 s after a pause of four epochs. It was not seen again: not in 120 runs of that case on real nodes of 0.3.0 with random offsets, ten at a time on three cores, and not in the simulator's `APausedNodeCatchesUpWheneverItResumes`, on either side of this change.
Reading found no state that lasts. The cause is unknown. In 28 more such pauses on today's real nodes, two at a time, each caught up within 0.4 s.
