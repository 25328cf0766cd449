# Voting tickets

Version 3 of the rules votes by ticket.
[version-3.md](version-3.md) has the other sealed bytes that change with it.

## The problem

A seat must never vote twice in an epoch, whatever becomes of its disk. Today a key votes unless its node finds a sign that it ran elsewhere ([quarantine.md](quarantine.md)).
Every round of tests found another fork, because a skip, arrears or a departure hid the sign. Each mend added a sign, and the last ones [pause the log](bugs/skip-pauses-the-log.md) for sound nodes.

Tickets turn the question round. The log names the one store that may vote for each seat, and a store that is not named abstains.

## The design

1. A *ticket* is a random number that a store draws for one key and one epoch. The store syncs it beside its votes, and then signs it for that epoch alone.
   It comes fresh from the kernel, since a cloned process would repeat its own generator.
2. Each key has one *slot*: its seat if it has one, and otherwise its place in the roster. So a seat whose relay has left keeps a slot. Seats have two more, [of higher rank](#ranks).
3. Members list tickets as they list reports, and a block holds exactly those that f + 1 lists name. A key without a slot gets its first ticket from its enrolment.
4. The state *names* one ticket for each slot: the key's ticket in the last block, or else the one that was named before. A ticket follows its key from slot to slot.
5. A store lists, proposes and votes for a seat only if it holds the named ticket. Dealings, openings and seal signatures need none, since repeating them harms nothing.
6. A store keeps the named ticket and those of the open epoch, and forgets the rest as it enters an epoch.
7. A store draws when reports are due if its key has a seat in this epoch or the next. It draws at once if it lacks the named ticket, or if that is the *blank* one.
8. The blank ticket is 0. The first state names it for every founder, and `--new` gives it to the founders' keys in the settings.
9. A folder that [may be a copy](bugs/remount-makes-own-folder-a-copy.md) *suspends* its tickets, in the commit that renews its stamp. `--moved` revives them.
10. `--recover` erases the tickets. So does meeting a list, proposal or vote of one's own that the store lacks. A store with lost writes still does not start without `--recover`.

### Why it is safe

An epoch's state is final, and names one ticket for each seat. One store drew that ticket, and records every vote cast under it.
A new disk or a second node lacks it, and a copied folder suspends it. So a seat never contradicts itself, which is all that Simplex asks.

Skips, arrears and departures hide nothing, because the state is the whole proof. After a power cut everywhere, or a week off, each store still holds its ticket.

The stamp must stay. A backup holds the ticket of its own epoch, and could vote there again a year later, among colluders and lagging nodes.

### Two machines with one key

A node raises an alarm when it sees a ticket for its key that it did not draw, unless it has lost a disk in that epoch. Whichever machine lacks the named ticket signs one within seconds.
That is most of an hour before the other draws, so the other sees it, and both have raised the alarm within two epochs.

At first that was always a new ticket, so the two took turns. But then stopping either cost the seat an epoch: one held this epoch's ticket, and the other the next one's.
With over f seats on the node, that paused the log whatever its operator did. So a seat whose twin answered a call signed the named ticket again. [Reclaims](#ranks) have since replaced that.

Two clones of a relay without a seat hold the same ticket, and draw none. So a store also draws at once if its key has lately signed a report elsewhere.

A node that has just caught up also [calls for twins](bugs/clone-votes-beside-its-original.md), so a clone gives way to an original that it can reach.

### What remains possible

- An unnoticed image of a whole disk counts against f until a later ticket is logged. For a seat that covers the epoch in which it was taken and the next, however late it is restored.
  A stall or an absence lengthens this. A false `--moved` or `--new` counts likewise. [No design can do without this](bugs/cloned-node-votes-until-noticed.md).
- A second node with the same key can take its ticket while the first is away. If that node then vanishes, the seat misses an epoch.
- Keys without seats first had two more gaps: [old images](bugs/old-image-votes.md), and [second machines at a handover](bugs/second-machine-takes-seats.md).
- If more than f seats lose their tickets at once, the log pauses until a store returns or the network is relaunched. With 256 seats and 567 relays or more, that is today's limit too.
  **Smaller networks lose something.** Today they copy votes, and survive three lost seats of seven. With tickets they pause. Every node sees their replacements, and can say why.

## Ranks

At first a key had one slot. That had three faults, and each has a scenario that failed.

| Fault | Scenario in `LostTickets` |
|---|---|
| Incoming seats draw 150 s before a handover. If more than f lost their disks after that, the block named tickets that nobody held, and the log needed a relaunch. Version 2 bore this. | `OfAWholeCommitteeJustBeforeTheHandoverStopNothing` |
| Seats that were lost after they had drawn, or listed, could not tell the others why the log waited. | `OfMoreThanFSeatsAreNamedByEveryNodeWheneverTheyWereLost` |
| [Old disks ended a pause for one epoch only.](bugs/returning-disks-lose-their-tickets.md) | `ThatComeBackWithTheirDisksEndThePauseForGood` |

Which of an epoch's tickets the state names never bears on safety: each is fresh, and one store drew it. So the choice is free to serve progress.

| Option | Outcome |
|---|---|
| Incoming seats do not draw | An image of any age could then vote in a term's first epoch. That is `INCOMING_SEATS_DO_NOT_DRAW`, and forks. |
| Draw just before the close | It narrows the gap, but a ticket that misses f + 1 lists lets a leader keep an image alive. |
| A second slot, for replacements | Built first. It mended the first two faults. The third was found by the next scenario that was written. |
| The same, signed like the first slot | A signature does not cover its slot, so anyone could have filled the second with the ticket from the first. Hence the rank is in the ticket. |
| A third slot, for reclaims, held if f + 1 lists name it | It passed with two seats of five, and failed with three of seven. The sound seats had listed before the old disks came back. |
| **The same, and a leader may add any reclaim** | Kept. It also replaced the calls by which a seat without its ticket looked for a twin, and their wait of 4 s. |
| A block must hold a reclaim that one list names | Not built. It would bind a colluding leader, but any colluder could then name one that does not exist. |
| Every member objects to a block that drops a reclaim | Not built. Colluders could spoil an honest leader's view in every epoch, by showing a reclaim to all but that leader. |
| A store objects only for its own seats | Not built. A leader would keep just enough reclaims for a quorum with the colluders, who then fall silent. |
| **A store that has reclaimed objects to a block that drops any reclaim which it knew then** | Kept, against [a colluding leader](bugs/a-leader-drops-reclaims.md). In an ordinary epoch nobody objects. |

An ordinary block has no ticket of a higher rank, and the state is no larger. Colluders can add two parts of 77 bytes for each of their seats.
The model has the ranks, and its largest run in CI grew from 0.8 to 1.8 million states. The simulator's seeds 5,001 to 5,080 passed, and six of them paused.

At first only a node that was level drew. In a stall with under half of the seats it may never be, so a seat without its ticket also draws once the epoch is closed and it has waited a minute.

A new disk must still be heard before the members list, as under version 2. A later loss is, to every node, a loss just after the handover.

## The sealed bytes

```
Ticket      u64                       Signed for purpose 11, in place of the nonce
State       ..., list<u64> tickets    By slot. It is there if the top bit of `rules` is set.
```

With n seats, a seat's slot is its number, and that of any other relay is n plus its place in the roster. The roster slot of a seated key is unused: no part may have it, and the state has 0 there.
The block's fifth section holds `Signed<Ticket>` parts by slot. [formats.md](../docs/formats.md#the-log) has the slots of the higher ranks.

The next state's ticket for a key is the first of these that exists:

1. The block's ticket of the highest rank for the key.
2. This state's ticket in that slot. The lookup is in this epoch's committee and roster, since a block can remove a relay that the same epoch has drawn for a seat.
3. The first eight bytes of `H("ticket", possession)` of the key's enrolment. The store salts that proof afresh, so `Change` keeps its bytes.

A store holds `list<Key key, u64 ticket, u32 drawn_in, bool suspended>` under one new table. `Head::hosted` still names the keys that may vote, and now follows from that list.
`relaunch` lets a folder speak for a key only if it holds the ticket that the newest state names.

## The switch

Tickets begin at the epoch S at which version 3 starts.

- Before S, new nodes behave as old ones. They send no tickets, which old nodes would take for quarantines.
- Old nodes help to seal the state of S, so it keeps today's bytes. It counts as naming the blank ticket in every slot.
- When a store first enters S or a later epoch, the old guard judges once more, with its checks for skips. Each key that it finds free gets the blank ticket.
  A key that it had only suspended gets a suspended one. So does every key of a store that skips over S, since the old guard cannot see a store that ran meanwhile and left no report.
- That commit empties the old guard's records. The store's format stays, since `--recover` still marks the head as 0.3.0 does, and that mark erases the tickets at the next start.

So each key has one authority in each epoch. Today's gaps last until a key's first ticket, which is in the block of S if its node is up.

The old guard stays for one release, for the epochs before S. The next refuses a network that has not switched. It deletes `src/past/quarantine`,
vote copying, `census.pml` and `quarantine.pml`. That is about 700 lines of C++.

## Costs

These sizes are computed.

| | 9,000 relays | 30,000 |
|---|---|---|
| An ordinary block: 256 parts of 77 bytes | 20 KB, or 0.7% | 20 KB |
| A term's last block, with the incoming seats | 39 KB | 39 KB |
| The block of S, or of a network's first epoch | 0.7 MB | 2.3 MB |
| The most that 15% colluders can add to a block | 0.1 MB | 0.35 MB |
| State | 74 KB | 242 KB |

A list names the seats' tickets in one run of three or four bytes. A seat's ticket shares its report's sync, so no sync is added after the close.
Passing the tickets to the next state takes 4 ms at 9,000 relays, 14 ms at 30,000 and 45 ms at 99,000, in three runs on a busy machine. Searching for every key took 93 ms at that size.

## Options

| Option | Outcome |
|---|---|
| Every relay draws once a term | Dropped from the first draft. At 30,000 relays it adds 96 KB of tickets to each block, and 2.5 KB to each of its 171 lists. It only helps a relay that misses the epoch before its seat begins, whose images then count against f for one epoch whatever their age. |
| Slots by roster place, with extra ones for leavers | Dropped. The seats are then 256 scattered numbers in each list, and a key can have two slots. |
| Tickets of 32 bytes | Not needed. A ticket is no secret, and must only differ between one key's stores. |
| Tickets in reports | Outside probers sign reports without the store, a seat that has left cannot report, and epoch 0 takes no reports. |
| Tickets in lists | A leader picks the lists, so it could keep an image's ticket alive. That is `LEADER_MAY_OMIT` in the model, and forks. |
| No ticket in an enrolment | A joiner can be drawn in its first epoch. If it misses that one, it has a seat and no ticket. |
| A new ticket at every start | It would end the image's gap, but a power cut everywhere would then need a relaunch. |

## The model

[spec/tickets.pml](../spec/tickets.pml) follows one key on two machines, beside a faulty leader. It has lost disks, backups, images, false alarms, skips, power cuts and the switch.
With `CHURN` it also has draws of committees, slots, departures and enrolments. [spec/README.md](../spec/README.md) lists the sizes and the planted bugs.

It checks that no epoch forks, that a sound store never loses its ticket, and that any store regains its vote after one calm epoch.
The alarm and churn before the switch are left to the simulator. The old guard is taken to be sound.

## The code

| File in `src/` | Its job |
|---|---|
| `log/tickets` | Slots, valid parts, and the next state's tickets |
| `protocol/epoch/held_tickets` | What a store holds, and the safety argument |
| `protocol/epoch/ticket_guard` | When to draw |

`tests/lab_sim/tickets_test.cc` has a scenario for each story above, and `driftway-lab simulate` plays every fault and trick under tickets, or across the switch.
The simulator's checker works out for itself which store drew the named ticket, and fails any other that signs.
Under tickets it also restores backups without `--recover`, and remounts many folders at once.

| Seeds | Epochs | Recovered | Paused for want of tickets | Failed |
|---|---|---|---|---|
| 1 to 640, before those two faults were added | 8,526 | 608 | 31 | Seed 215. The checker did not know that an image from before a `--recover` has its tickets, and is mended. |
| 1,001 to 1,240 | 3,115 | 227 | 12 | Seed 1,140. A node was paused across a seal, then cut off, and said that it was caught up as it resumed. It held its ticket throughout, and [the cause](bugs/words-that-waited-pass-for-new.md) is mended. |

On the real version 3, seeds 2,001 to 2,200 and 3,001 to 3,300 all passed, and 23 of them paused. Half began on version 2.
No seed forked. About 5% pause, where the last sweep without tickets had 2.6%: these networks are small, and no longer copy votes.

`lab/sim/plant_bugs.py` plants 19 bugs in this code, most of them the model's. The scenarios caught each when it was added.

Tickets ran once on real processes, in a build whose version 3 was version 2 with tickets. It started from the four stores of `tests/released/rule2.tar.xz`, and one node ran 0.3.0.
That node stopped at the switch, and voted at once when it was upgraded. The network then came through the death of every process, one lost disk, and new inodes everywhere followed by `--moved`. The log recomputed from genesis.

## On real processes

`tests/faults/tickets_test.py` keeps these runs, each on three to five nodes.

| Story | Result |
|---|---|
| Two seats of four help to seal an epoch, and then join a lagging seat behind a partition. They come with a new disk, a second `--new`, a follower's store, a backup, or a recovered backup. | None seals the epoch again. As a control, a backup with a false `--moved` does. |
| An old disk returns and skips, and the other left no report. | It abstains. |
| An unlisted seat skips, and the log needs it. | It votes at once. |
| A remount | It starts, and votes within two epochs. |
| Every process is killed, at four moments of an epoch. | No seat loses its vote. |
| A second machine has the key, with an empty disk or an image. | It abstains, and both raise the alarm within two epochs. |
| Three seats of seven lose one disk. | Every node names the pause, and a relaunch continues from the last block. Version 2 went on by copying votes, so this is the cost to small networks. |

Six of these tests also ran on 0.3.0, and five failed there. It passes the returning disk, by that relay's arrears, so only the simulator's twin tells the two guards apart.

A related cost: under version 2, a small network could end a stall by moving dead seats' keys to another node. Now it must move their folder too.
