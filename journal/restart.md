# A restart inside the same log

This is a design, with [a model](../spec/restart.pml). None of it is built yet. It changes sealed bytes, so it belongs to version 5.

## The problem

A log stops for good when 86 of its 256 seats are gone. `relaunch` then starts another network, which every operator and client must move to by hand. Its safe path needs the folders of 171 seats, and 170 remain.

A new committee inside the same log would spare them that. But nobody can tell a dead committee from one that is cut off and still sealing. So something must stop the old one, without reaching it.

## The design in brief

The *electorate* is the regulars of version 5: the qualified relays that reported last, one for each of the network's places. A *roster quorum* is 60% of this epoch's electorate, and also 60% of the last one's.

1. **No epoch is decided without a roster quorum's pledges.** A *pledge* is one bit in the relay's report. It says that the relay still follows this committee.
2. **A *record* names a new committee, and the epoch at which it begins.** It is valid once a roster quorum endorses it.
3. **An endorser pledges for no epoch before the record's first.** Two quorums share 20% of an electorate, which is more than the colluders. So the old committee stops.
4. **The record skips the stalled epoch's number,** since the pledges for that are already out.

For example, epoch 700 is sealed and 701 stalls. A record with *base* 700 begins at 720, the next term. The old committee may yet seal 701, which becomes an *orphan*: a block that is kept and served, but that no later state builds on. It can never seal 702. If the endorsers split between two records, a third begins at 744, and all of them may endorse it.

It needs no second round, list of survivors, outside seed or clock.

## What is impossible

| Wish | Why no design has it | The nearest thing |
|---|---|---|
| No orphan | Take two runs. In one, the committee dies after it has all that it needs to seal 701. In the other, it is cut off then, and seals. The survivors see the same in both, and must go on in the first. So they go on in the second, without that block. | At most one orphan for each record. It has its own number, and its reports are served. |
| Refuse the stalled epoch's reports with a proof | In the second run they are saved. | Their fate is `skipped`, with the record as proof, and becomes `saved` or `refused` if the orphan appears. |
| A committee seals empty epochs alone, and a restart continues its numbers | The survivors cannot know how many it has sealed, so any number that they pick may be taken. | The committee waits for pledges. |
| Restart, or go on, with half of the relays | If a share q may do so, split the honest in halves and let the colluders join both. Each side has 57.5%. With the 17.6% that an electorate can hold at worst, it has 58.8%. | 60%. Below that, the log waits for relays to return, or a new launch takes its standing from an export. |
| Count relays that lost their disks | Such a relay cannot know what it pledged or endorsed, so it can be on both sides, as a colluder is. The margin bears 5% of them. | They count as absent for two epochs. A loss of over 40% of all tickets needs old disks, or a new launch. |
| Take back an endorsement when the old committee returns | The endorser cannot know that the record is not valid somewhere. | Its promise ends at the record's first epoch. If it has blocked the log, a second command ends that. |

**The price.** Today a log with under 60% of its relays goes on while its committee does, and is complete down to half. Now it pauses, and while it pauses it cannot log that the dead were unlisted. So maintainers must unlist dead relays before they reach 40%, and straight after a restart. Silence never lowers the number of places, so a slow decline ends the same way, and nodes must warn once under 80% pledge.
At exactly 40% dead, every survivor is needed in each epoch until then. A quorum of 59% would still be safe, if that slack is wanted.

## The options that lost

Names in capitals are bugs that can be planted in the model. [Its counterexamples](#the-model) are below. The other options were rejected by argument alone.

| Option | Why it lost |
|---|---|
| Stop only *complete* epochs, by asking 60% for those (`NO_GATE`) | The old committee seals 701, 702 and on, all empty, and reaches the new one's numbers. It is enough that handovers are exempt (`HANDOVER_SKIPS_GATE`). |
| The same, with the restart's count in the epoch's high bits | The numbers differ, but the old branch has no end. It saves reports and changes its roster, until that has a quorum of its own. |
| Let a committee seal three epochs without pledges | This was the first draft, to keep the empty epoch after a stall quick. It needs a counter, a flag in the block, four orphans, and the same wait in a path that is seldom run. It saves seconds. |
| A relay endorses one record for a base (`ONE_ENDORSEMENT_FOR_A_BASE`) | One group endorses a record that the others never do. No later one reaches 60%. |
| Two rounds among the whole roster, to agree on one record | It is safe, but doubles the signatures, and still needs pledges. Records need no agreement once each has its own epochs. |
| Endorse any base (`BASE_MAY_BE_OLD`) | Relays pledge for 702, and then endorse base 700. Their earlier pledges let the old committee decide 702. |
| Begin at base + 2 (`GAP=2`) | The old committee seals 701 and opens 702, for which the endorsers may pledge. |
| The record is leave enough for its first epoch (`NEW_COMMITTEE_SKIPS_GATE`) | A first record is valid unseen, and its committee seals after a second record has replaced it. |
| 60% of the last sealed roster alone (`ONE_ELECTORATE`) | The unseen block 701 changes the electorate. Relays that never endorsed are a quorum of the new one, and pledge for 702. |
| Only endorsements need a ticket (`ANY_STORE_PLEDGES`) | An endorser's disk is restored. It has forgotten its promise, and pledges to the old committee. |
| A ticket counts as soon as it is named (`NEW_TICKET_SPEAKS`) | The restored disk draws a ticket, the unseen block 701 names it, and it pledges for 702. |

## The draw

The proposer cannot be trusted to say who survived. So the committee comes from the *whole* electorate, in which colluders are still 15%, and the proposer may only strike out a few names.

The base's beacon fixes 32 *draws*, each of 300 *candidates*. A record picks one draw, and seats 256 of its candidates. An honest proposer picks the draw in which most are alive, and strikes out the dead. A hostile one captures the committee only if some draw has 86 colluders among all its 300. The seed depends on nothing in the record, so further records bring no further tries.

These figures are for 30,000 electors, from `python3 journal/restart/odds.py`. *Captured* assumes a hostile proposer. The last two columns are the chance that an honest one's committee has no working quorum. In *sly*, 28% of the honest are dead, and the colluders look alive and then do not vote.

| Drawn from | Seats | Captured at 15% | At 17.6% | 40% dead | Sly |
|---|---|---|---|---|---|
| **The electorate: 32 draws of 300** | **256** | **2.9 × 10⁻⁸** | **4.5 × 10⁻⁵** | **5 × 10⁻²⁹** | **1.4 × 10⁻⁴** |
| One draw of 335 | 256 | 2.3 × 10⁻⁷ | 1.3 × 10⁻⁴ | 3.5 × 10⁻⁴ | 5.9 × 10⁻⁵ |
| 16,384 draws of 256 | 256 | 1.3 × 10⁻⁹ | 7.4 × 10⁻⁶ | 10⁻¹⁰⁴ | 0.14 |
| One draw of 680 | 512 | 2.1 × 10⁻¹² | 3.7 × 10⁻⁷ | 9.2 × 10⁻⁸ | 2.2 × 10⁻⁹ |
| For comparison, the daily draw from its least pool | 256 | 2.1 × 10⁻⁷ | 1.4 × 10⁻⁴ | 2.1 × 10⁻⁷ | 1.0 × 10⁻⁷ |

So 256 seats are enough: capture is less likely than in the daily draw after the same loss. A proposer who could choose between a base and its orphan doubles those odds. A hostile proposer can always name a dead committee, which costs a second record.

Drawing from named survivors lost. The proposer can cut them to 60%, of whom a quarter collude. Then 256 seats are captured with a chance of 1.2 × 10⁻³, and are dead as often if colluders are silent. Matching the daily draw takes about 700 seats, and a seed from outside that nodes and clients cannot check. A seed from the endorsers' signatures can be ground, and 2⁶⁴ tries need about 2,720 seats.

A small network must be able to leave out its dead too. So of n electors, a record seats min(256, ⌊n / 2⌋ + 1), whatever the genesis says. Up to 573 electors, 15% are then at most f seats, however they are picked.

## What to build

### Bytes

```
Record       u32 base, Digest base_hash, u32 first_epoch, u8 draw, Set struck_out
Electorate   list<Key> keys, Set current, Set former, u32 places, u32 former_places
Restart      Record record, Set endorsers, list<raw[32]> commitments, raw[32] sum
```

| Field | Meaning |
|---|---|
| `base`, `base_hash` | A sealed epoch and its statement's hash. To replace a committee that never sealed, they are `first_epoch − 1` and the hash of its record. |
| `first_epoch` | The start of a term, and at least `base + 3` |
| `draw` | Below 32. Its candidates are the first 300 of the current electorate, shuffled by `Random(H("restart-draw", beacon ‖ draw), "committee")`. |
| `struck_out` | Positions among those. The rest are the seats, in order, and must be exactly as many as above. |
| `Electorate` | The roster's keys, and two sets of places in it. A relay that has left or changed its key drops out of `former`, but `former_places` stays. A quorum has 5 × count ≥ 3 × places in both. |

- A state gains `former` and `former_places`, and begins with the hash of its `Electorate`. So `Statement` and `Header` stay as they are. The first state of version 5 has both sets alike, and no earlier state can be restarted.
- A report gains the pledge bit. Two purposes are new: a *bare pledge*, with no payload, and an *endorsement*, of the record's hash in epoch `first_epoch`. A `Restart` holds the endorsements as an `Aggregate` does.
- The state after a record is the base's next state, with `epoch`, `committee` and `previous_block` (the record's hash) replaced. Tickets, electorates, standing and beacon stay. So does the close, which is long past. The first epoch therefore closes empty, as after any stall, and its beacon schedules the second.

### A node's rules

A store keeps three things: its *head*, which is the highest seal or record that it has taken; a *floor* for each key, at first 0; and for each key the epoch of the block that named the first of its unbroken run of tickets. A record counts as epoch `first_epoch − 1`.

| Rule | The node | Synced before it sends |
|---|---|---|
| Speak | Pledges or endorses for a key only if it holds the ticket that its head names, not suspended, and that run began before the head's block. After a record, that means the base's block. Founders, and holders at the switch, speak at once. | |
| Pledge | Sets the bit if it speaks, and the open epoch is not below the floor. Otherwise it reports without the bit. If the epoch has closed, and it has neither pledged nor seen a quorum, it sends a bare pledge. | The head |
| Gate | As a member, signs no list until it holds a roster quorum of pledges for the epoch. Epoch 0 is exempt. Blocks hold no proof of this: each has an honest member's list. | |
| Endorse | Endorses if it is [asked](#who-asks), speaks, the base is its head, and `first_epoch` is above the floor. It first catches up to the base. So that nobody can use up the numbers, it refuses one over 32 terms past both head and floor. | The record, and `first_epoch` as the floor, in one commit |
| Gossip | Passes on endorsements whose base is its head, and keeps each key's highest. It answers one with an older base by its head. Whoever holds a quorum makes the `Restart`, and floods it as a seal. | |
| Adopt | Takes any valid `Restart` above its head, whether or not it endorsed it, or its head is beyond the base. So it keeps the state and the tickets of the block before its head too. | The `Restart` and the new head, in one commit |
| Keep | Never deletes a block for a record. It checks an orphan's decision or seal against its parent's state, stores it under its own number, and offers it to that epoch's keepers. | |

Keepers ask for each record's `base + 1` as for any epoch that they lack, at a slow pace. An orphan's receipts and verdict are served by number, and marked as an orphan's. It is never `latest`, and changes no standing. Nodes sign its roster changes and tickets again by themselves.

Four things outside these rules must change too:

- Code that takes `epoch − 1` for the previous block, or counts closes by subtracting epochs, must allow for the gap. That includes `last_report`, the last 48 epochs, deltas, handover pages and `recompute`.
- A small network's pool must be topped up to three quarters only. Version 4 fills it up to the seats, which would seat the dead again a term later.
- A term needs three epochs, or the next committee is drawn before anybody has reported.
- A node that is past the close and lacks a quorum of pledges is not level, whatever the seats say.

### Who asks

```sh
driftway-audit restart --out restart.txt          # proposes, and prints what it found
driftway-audit restart restart.txt                # an operator: my node endorses this
driftway-audit restart restart.txt --key KEY      # a maintainer: add my signature
```

The first form asks the candidates' nodes for their head, floor and whether they speak: at most 9,600 relays. It refuses if the log is moving or under 60% seem alive. It takes the highest head that checks as the base, and the least `first_epoch` that the nodes of a quorum would accept. After a record that failed, it also strikes out the seats that sent no list. With `--key` it proposes and signs at once, which is the one command for a single maintainer.

A node is asked by its operator's command, or when both of these hold:

- Over half of its maintainers have signed the record. It looks for `.restart` beside each directory's URL whenever it polls, and signatures also travel with endorsements.
- By its monotonic clock, its head has not moved for ten minutes since the close that was due.

Safety rests on neither: in the model any store may endorse any record at any time. A mistaken endorser loses nothing, since it still reports.
But if over 40% have endorsed, or 25% with colluders silent, a returning committee seals one epoch and stops. If too few can still endorse that record, `status` says so, and a second command is needed.

Polling takes at most five minutes, and the empty epoch needs one spread of pledges. The measured epoch then closes within 90 minutes. That is within two epochs of the command, if the command comes after the ten minutes.

### Clients

A `Restart` takes the place of the missing handovers, at `/v1/restarts/FIRST_EPOCH`. With it come the base's seal and committee, the `Electorate`, and the state's index and first run, which prove that.

1. A client that cannot reach a statement's term by handovers asks the same mirror for restarts.
2. It checks the base's seal by its committee, or by the one before, since the verdict that it holds may be an orphan's. For the same reason, `checkpoint` names the committee of the block before the head.
3. It checks the electorate, the quorum and the draw, and that `first_epoch` is above the epoch that it holds.
4. As now, it saves the moved checkpoint only with a verdict that passes. It tells its user that the network was restarted.

Clients of 0.4.0 fail closed, and need a new checkpoint.

### Whoever missed it

A node's greeting names its head, so any link to the other side brings the `Restart`, and a node that skips follows it as a client does. It logs that, and `status` shows it. Until then, a node on the old side sees at most one more seal. After that it says that under 60% have pledged and the network may have been restarted, and serves `held`. A client that reaches only such mirrors sees its verdict expire, and fails closed.

### Lost tickets

Seats without tickets count as dead. If 60% of the relays still speak, they endorse, and the command strikes out the others. The new committee logs their new tickets, and they speak again one block later. Old disks that return find their committee stopped.

An image of a whole disk holds the ticket, and cannot be told from its original. As now, it counts as a colluder. Colluders and images together must stay under 20% of the electorate.

### Sizes at 30,000 relays

These are computed, and not measured.

| | Size |
|---|---|
| Each ordinary epoch | One bit in a report, 4 KB in the state, and no new signature |
| Bare pledges after a stall, or endorsements, through each node | Up to 30,000 × 68 B = 2 MB, and 1.6 s to check |
| A record | Under 150 B |
| A `Restart` with 18,000 endorsers | 0.58 MB |
| A client's download, once | 1.6 MB: that, 0.96 MB of keys, and 0.1 MB of proof |
| Two million clients | 3.3 TB, or half an hour of 3,600 mirrors at 4 Mbit/s |

### What it deletes

`relaunch`, `survivors`, `moved_keys`, `survey`, `newest_seals`, `peer_seals`, `folder_owners`, `inheritance`, `predecessor` and both `inherit` files have 1,911 lines. The file `owners`, `--accept-loss-from` and most of docs/relaunch.md go with them. `earlier_logs` stays, to read old stores. `genesis` gains an option to take standing from an export.

## Several maintainers

A node's settings list pairs of a URL and a key. It keeps the last good edition of each, under today's checks. A relay is listed if over half of the *configured* maintainers have the same id, key and address for it, each family of address counted alone.

- A maintainer that is down counts with its last edition, and one that was never reached lists nobody. Counting only those that answer would let one hostile maintainer decide when the others are down.
- With one hostile of three, a relay that both others list is listed, and one that neither lists is not. It can only break a tie between them.
- A record needs the same majority. Maintainers sign the record's hash under the network's id, and any one site may carry all the signatures.
- Each maintainer's command checks the stall and the seats' health for itself, so a hostile proposer cannot get a dead committee signed. One hostile maintainer can neither start a restart, nor block one, nor raise a floor.

## The model

Three honest groups have 40%, 21% and 24%, beside 15% colluders who sign everything. So the two smaller ones and the colluders are exactly a quorum. [spec/README.md](../spec/README.md#the-restart) lists the runs and the planted bugs.

It takes each committee's agreement as given, which `agreement.pml` and `tickets.pml` check. It has no draw, terms, gossip or clocks. Any first epoch is allowed, which includes the starts of terms. A crash matters only where a planted bug sends before it syncs. The checks of who asks, and of keeping orphans and former committees, do little more than restate those rules. What they add is that an orphan's parent is always in the log, so that nodes and clients can check it.

These are its counterexamples, less the steps that play no part. The groups are A, B and C, in that order, and the colluders join every quorum. *Record 0→3* has base 0 and first epoch 3.
The search stops at the first block in a record's range, which may be some steps before an epoch has two.

| Bug | What happens |
|---|---|
| `NO_GATE` | The committee decides 1, 2 and 3 alone. A and B endorse record 1→4. |
| `HANDOVER_SKIPS_GATE` | C endorses 0→3. The committee decides 1 on earlier pledges, and 2 on none. A endorses 0→3. |
| `ONE_ENDORSEMENT_FOR_A_BASE` | C endorses 0→3, and A dies. B endorses 0→4, which C may not. |
| `BASE_MAY_BE_OLD` | B and C endorse 0→3. B pledges for 3, and still joins C in endorsing 0→4. A pledges for 3, and both new committees decide. |
| `GAP=2` | A and C endorse 0→2, and the old committee decides 1. Both committees now have epoch 2 open. |
| `NEW_COMMITTEE_SKIPS_GATE` | A and C endorse 0→3, whose committee decides 3, and then 4 as C and B pledge. A and C have also endorsed 0→4. |
| `ONE_ELECTORATE` | B and C endorse 0→3. Block 1 makes A 46% of the electorate, and A's pledges alone decide 2. |
| `ANY_STORE_PLEDGES` | A's second store pledges for 1, 2 and 3, with C. Its first store and B endorse 1→4. |
| `NEW_TICKET_SPEAKS` | Block 1 names A's second store, which pledges for 2 and 3, with B. Its first store and C endorse 0→3. |

The model's runs in `spec/check` take 65 s of processor time. These larger ones all held, once each, with spin 6.5.2 and `gcc -O2` on one core of a busy machine. `--deep` repeats them.

| Last epoch | Blocks | Records | Moves of a ticket | Changes of electorate | States | Time |
|---|---|---|---|---|---|---|
| 7 | 4 | 2 | 2 | 2 | 7,892,276 | 72 s |
| 7 | 3 | 3 | 0 | 0 | 13,778,943 | 111 s |
| 6 | 3 | 3 | 1 | 1 | 13,864,559 | 113 s |
| 7, and then 40% die or lose their tickets | 3 | 2 | 1 | 0 | 3,755,314 | 41 s |
