# A restart inside the same log

It was designed with [a model](../spec/restart.pml) first, and is built in version 5. [The manual](../docs/protocol.md#replacing-a-stalled-committee) has the rules as they are, and `src/protocol/epoch/promises.h` the argument.

## The problem

A log stops for good when 86 of its 256 seats are gone. `relaunch` then starts another network, which every operator and client must move to by hand. Its safe path needs the folders of 171 seats, and 170 remain.

A new committee inside the same log would spare them that. But nobody can tell a dead committee from one that is cut off and still sealing. So something must stop the old one, without reaching it.

## The design in brief

The *electorate* is the regulars of version 5: the qualified relays that reported last, one for each of the network's places. A *roster quorum* is 60% of this epoch's electorate, and also 60% of the last one's. Pledges [have since become fewer](#fewer-pledges).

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
| A ticket counts as soon as it is named (`NEW_TICKET_PLEDGES`) | The restored disk draws a ticket, the unseen block 701 names it, and it pledges for 702. |

## The draw

The proposer cannot be trusted to say who survived. So the committee comes from the *whole* electorate, in which colluders are still 15%, and the proposer may only strike out a few names.

The base's beacon fixes 32 *draws*, each of 300 *candidates*. A record picks one draw, and seats 256 of its candidates. An honest proposer picks the draw in which most are alive, and strikes out the dead. A hostile one captures the committee only if some draw has 86 colluders among all its 300. The seed depends on nothing in the record, so further records bring no further tries.

These figures are for 30,000 electors, from `python3 journal/restart/draw_odds.py`. *Captured* assumes a hostile proposer. The last two columns are the chance that an honest one's committee has no working quorum. In *sly*, 28% of the honest are dead, and the colluders look alive and then do not vote.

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

## What was built

| Part | Where |
|---|---|
| The record, its draw and its check | `log/restart.h`, and `log/restart_proof.h` for what nodes and clients download |
| The numbers that are left out | `log/gaps.h`. Whatever steps from one epoch to the next asks it. |
| Speak, pledge, gate, endorse | `protocol/epoch/promises.h` |
| Gathering endorsements | `protocol/epoch/endorsements.h` |
| Passing a restart on, and adopting it | `protocol/sync/restarts.h` |
| Orphans | `protocol/sync/orphan_search.h`, and `Retention` for whole ones |

The state after a record is the base's next state, with its epoch, committee and previous block replaced. The close stays, and is long past. So the first epoch closes empty, and its beacon schedules the second.

### Where the design was wrong

| The design | What was wrong | What was built |
|---|---|---|
| A relay that leaves or changes its key drops out of `former`, and its place stays. | If 41% did so in one block, or one relay of two, no quorum could form again, even for a restart. The model missed it, since its groups never leave. | Such a key keeps its say for that one epoch. A key in only one of the two sets needs only that set's ticket, so a new key speaks at once. |
| A node adopts any valid restart above its head. | The keys of any past roster could then take every node back to their time, and a forged restart could pass a `checkpoint` with no word of its committee. | The base may be at most one block behind the head. A restart that skips the checkpoint's term stops the node. |
| A node keeps the state and tickets of the block before its head. | After going back it must speak at once, which takes the tickets of the block before that. And a record may build on another's orphan, which the node may never have seen. | It keeps the tickets of three states, and what it drew for the stalled epoch. It downloads a base's next state if it lacks that. |
| A record that follows a record has that one's hash as its base. | Whoever checks the second needs the first, which may never have reached it. | A record lists its *attempts* since the base, so one proof stands alone. |
| A state begins with its electorate's hash. | Release 0.4.0 seals the first state of version 5, in the old form. | The proof of a restart from there holds the whole state. |
| Every node passes endorsements on, and keeps each key's highest. | Colluders could make every node check and hold a new record for each key, without end. | A node holds only those of the record that it has endorsed, and swaps them with one peer after another. |
| A `Restart` is flooded as a seal is. | It outgrows a message at about 15,000 relays, and a false one takes seconds to check. | Nodes name it to peers that are behind. Those fetch it in pages. While their own log moves, each neighbour gets one try an epoch. |
| Bare pledges are sent after the close. | Relays with outside probers would add a flood to every wait. A node may also see a quorum that the members do not, since colluders can sign two reports. | They leave 75 s before the close, if reports are no quorum by then. After 8 s of waiting a node sends those that its reports lack, and after 60 s all. |
| A node without a quorum of pledges is not level. | A node with a fast clock was never level. And the stalled epoch has its pledges, so in a small network 48% of the seats could vouch for it for ever. | That holds only once most peers have closed the epoch. Endorsers' seats prove nothing, and after half an epoch a proof needs over 40% of the places besides the colluders. |
| A floor for each key | Nothing needs it. | One for the store: the first epoch of the last record that it endorsed. |

Maintainers' signatures do not travel with endorsements. Each node polls for them.

### What is left

- **A record still needs both electorates.** So disks that were lost in the epoch before a stall add to that stall's losses. An endorser that has seen the stalled epoch's pledges could vouch for the former set, but the record would have to say so.
- **The old side may call its orphan the latest until the next close.** If its lists were on time, that close comes before the new side has any verdict. If its committee reassembled late, it can be an epoch and a half after.
- **An orphan whose every seal is lost has no new receipts.** One node may have sealed it, given receipts and died, as a model that wrote none of this found. The survivors then said `skipped`. Now nodes ask a few peers for each recent orphan's decision, keep its block for good, and answer from that.
- Skipped numbers count as hours where the 30 days of trust are reckoned by epochs, so each restart adds a day or two.

### In the simulator

`driftway-lab simulate --restarts` runs the real protocol with 10 to 40 relays. On the last code, seeds 1 to 160 pass. They have 170 restarts and 17 orphans, and each of their 121 last commands brought a complete verdict within 1.75 epochs. An earlier run of 480 seeds found the first two of these:

| Found by | What | Now |
|---|---|---|
| Seed 86 | A cut-off committee had a quorum only with colluders, who answered every call and never voted. Its side said `latest` for ever. We had argued that a quorum is about to decide. | The proof above |
| Seed 346 | To keep false proofs out, a node fetched none while its own epoch was open. So the old side sat out an epoch after the cut healed, and the next command met a log that then moved. | One try for each neighbour |
| Reading | A node that skipped a restart from the end of a term lacked the next term's committee, and could then prove no later one. | It keeps that handover, and does without it. |

`lab/sim/plant_bugs.py` has 15 bugs for this sweep, and each is caught within the first 22 seeds. The first version of the sweep caught three in as many seeds. It only asked whether colluders could complete a fork, which needs the groups to split exactly. Now it also holds each honest key to the step of the argument that needs no quorum.

The gate costs a calm epoch nothing. With it and without, 111 seals in eight seeds came the same 583 ms after their close at the median, and the same in sum. That is virtual time, and so leaves out the reading of one bit in each report.

### Sizes at 30,000 relays

These are computed. `Restart.OfALargeNetworkSeats256` runs 10,000.

| | Size |
|---|---|
| Each ordinary epoch | One bit in a report, 4 KB in the state, and no new signature or message |
| Bare pledges after a stall, or endorsements, through each node | Up to 30,000 × 68 B = 2 MB, and 1.6 s to check |
| A record | Under 150 B |
| Its proof, with 18,000 endorsers | 1.6 MB: 0.58 MB of signatures, 0.96 MB of keys, and 0.1 MB for the state |
| Two million clients | 3.3 TB, or half an hour of 3,600 mirrors at 4 Mbit/s |

## Fewer pledges

As first built, the gate was a roster quorum, as a record's is. That had two faults. [Lost disks of two epochs added up](bugs/lost-disks-of-two-epochs-add-up.md), and [after two fifths had died every survivor was needed](bugs/every-survivor-was-needed-for-a-day.md).

Call the stores that hold a state's tickets its *voices*. The gate of 702 has one job: to show that no record has replaced block 701. Those who could endorse such a record are the voices of 701. So the voices of 702 need not pledge at all, and a voice of 701 can pledge as soon as it has seen the seal.
A record's first epoch still needs both sets.

| Option | Result |
|---|---|
| The old disk and the new each pledge for one of the two sets | This was the first idea, and it does not mend the case. Both quarters' old disks are voices of the former set, and are gone. The current set turned out to be needless. |
| **Only the former set pledges** | Old disks that return end a pause, and a key on two machines pledges. By itself it does not mend the case either. |
| Every relay pledges as the epoch opens | That mends it, at a further 68 B and one signature check for each relay in every epoch, through each node: 2 MB and 1.6 s at 30,000. |
| **Ten relays do so for each disk that the last block replaced,** by lot | A calm epoch pays nothing. If r% were replaced and 40% go next, about 4r% of those have pledged. From 10% on, all have. |
| A gate of 58% | It is safe, but gives two points of slack, and none to a small network. Not built. |
| The electorate shrinks to those who report, and a quorum is half of it plus 10% of the places | It is safe by the same sum, and gives a second restart slack too. But it changes the state, the proof and every client. Not built. |
| **Regulars that are away do not endorse, and so need not pledge** | It changes no sealed byte. To excuse all who are away would bar too many from a restart when they return. So it begins at 30% away, and ends at a tenth of the places. |

The excused are known two epochs after a restart, so until then every relay pledges as the epoch opens. A survivor is then needed from its endorsement until the first verdict, where it was for 25 epochs.
The price is one case. Two fifths are away, the log goes on, and then they return just as two other fifths die. A tenth is then barred, so half can endorse, where 60% could.
That guess was wrong: the sweep met smaller cases in one seed of 75. So [the excused now endorse](bugs/the-excused-cannot-end-a-stall.md) once enough of those who were not away have, which leaves only that large case.

Seeds 61 to 160 of `simulate --restarts` pass with all this, with 111 restarts. If the excused endorse, seed 41 fails.

The first draft let the current set alone pledge in a record's first epoch. It passed the usual runs of the model, 60 seeds of the simulator and every test, and then forked in a deep run, with three records (`NEW_TICKET_PLEDGES_AFTER_A_RECORD`).
One record builds on the orphan, which has moved a ticket, and the new disk pledges for it. Another is from the base, and the old disk endorses a third that continues that one. The usual runs now have that size.
Nor may that epoch excuse anybody (`RECORD_EXCUSES`), since the excused may still endorse a record that builds on the orphan.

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
| `NEW_TICKET_PLEDGES` | Block 1 names A's second store, which pledges for 2 and 3, with B. Its first store and C endorse 0→3. |

The model's runs in `spec/check` take about 110 s of processor time. These larger ones all held, once each, with spin 6.5.2. `--deep` repeats them.

| Last epoch | Blocks | Records | Moves of a ticket | New keys | Changes of the excused | Changes of electorate | States |
|---|---|---|---|---|---|---|---|
| 7 | 4 | 2 | 2 | 0 | 0 | 2 | 12,871,202 |
| 7 | 3 | 3 | 0 | 0 | 0 | 0 | 13,778,943 |
| 6 | 3 | 3 | 1 | 0 | 0 | 1 | 16,209,124 |
| 6 | 3 | 3 | 0 | 1 | 0 | 0 | 19,733,083 |
| 6 | 3 | 3 | 0 | 0 | 2 | 0 | 8,562,824 |
| 6 | 3 | 2 | 1 | 1 | 2 | 1 | 6,324,586 |
| 7, and then 40% die or lose their tickets | 3 | 2 | 1 | 0 | 0 | 0 | 4,708,979 |
