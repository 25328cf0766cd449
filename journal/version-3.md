# The sealed bytes of version 3

This is a design, and **none of it is built**. It covers all that version 3 changes in the log, but for [tickets](tickets.md), which are built, and the rule itself.
Every figure is computed. R is the size of the roster.

## What must not change

- Nodes of 0.3.0 help to seal the state of the first new epoch, S. So that state keeps today's bytes, and the block of S is the first in the new form.
- `Statement`, `Header`, `Seal`, `Handover` and the receipt's path keep their layout, so that today's clients go on. Only the meaning of `state`, `next_state` and `other_parts` changes, and clients do not open those.
- A state in the new form has the top bit of `rules` set, as one with tickets does today. A reader learns the form from there, and a block's form from its state. A stored or sent block is tagged, since its reader may lack the state.

## Lists

Today a list holds three sets, and 171 lists are in each block. With 3% of 30,000 reports missing, each takes 1.8 KB, though honest members nearly agree. A colluder's can take 3 bytes a relay.

So a list signs only the hash of what its member holds, and equal holdings are sent and stored once.

```
List       Time time, Digest holding, u32 directory_size, bool previous_was_late
Holding    Set reports, Set tickets, Set listed, Set requests, list<Name> listings
Name       u32 slot, u64 tag
Set        one of (runs, as today; bytes bits)           The shorter, and runs if they are equal
Block      Header, reports, dealings, lists, changes, tickets, Holding agreed, list<Holding> differences
```

`agreed` has what f + 1 of the block's lists name, and so follows from the rest. Each distinct holding appears once, in the order of their hashes, as its symmetric difference from `agreed`.
A reader undoes that and hashes the result.

A signed list is then 109 bytes. When members agree, the block's lists take 20 KB at any size. A holding has at most 1.7 bytes a relay, or 15 KB at 9,000.
That bound needs a flood of names. Its sets alone take 0.5 bytes a relay. An honest leader prefers the lists that differ least, among the fullest.

A member asks for a holding only if it has not met that hash. How it is sent is no part of the seal.

## Roster changes

Today a block takes 128 changes for good, and a leader may leave one out. Version 3 treats a change as it treats a report: the lists decide what the block holds.

| | A change to a relay of the roster | A join |
|---|---|---|
| Its slot | The relay's place | R plus a hash of the id and the beacon, below 32,768 |
| A block takes | max(`most_changes`, R / 32) | All that are due |
| A list names | Any number in `requests`, and that many in `listings` | max(`most_changes`, R / 16) |

A request that needs no word from the directory, such as a departure or a new claim, is named by its slot in `requests`. Any other is named in `listings`.
Its tag is the first eight bytes of `H("listing", beacon ‖ id ‖ key ‖ addresses)`, as the member's directory has them. So a sender cannot split the lists by signing several versions.

A slot is *due* if f + 1 lists have it in `requests`, or give it one tag. A block holds one request for each due slot, which needs no listing or fits that tag.
If too many relays are due, it holds those whose last change is oldest, and the beacon breaks ties. The state records each relay's last change for that.

- Joins have a share of their own, so an existing relay never waits behind newcomers.
- Colluders who change in every epoch go to the back. A first wave of 15% delays an honest change by five epochs at most.
- Tor's largest hour, 3,020 joins at 9,000 relays, clears in five or six epochs, where it takes 24 today.
- A block without a due change is invalid, which ends [leader-can-leave-out-a-join](bugs/leader-can-leave-out-a-join.md). The vote against unfair blocks is deleted.
- A member has each request that it names on its disk. If the only honest holder dies, a later leader picks other lists, as it does for a report.
- Which joins a member names is its own choice: half are the oldest, and half the first by slot among the rest, much [as today](roster-changes.md#what-failed).

Eight bytes of tag are enough. To take an honest id, a leader needs a second preimage within the epoch, and only while that id has a request waiting.
An operator can find a collision for its own id, and so enrol an address that the directory lacks. That entry is unlisted at its first close, and counts for nothing.

Changes are not left unbounded, because each is a row in every client's update. `change_roster` must index keys first: today each enrolment reads the whole roster.

## Listed in 11 of the last 12

It is built, with changes that [listings.md](listings.md) explains.

## The committee

A committee of n seats with a quorum of q forks only if colluders hold 2q − n seats, and stalls if over n − q are silent. Today both are a third. A larger sample lets q shrink at the same risk of capture.

These are exact hypergeometric sums for 9,000 relays. Each quorum is the least whose risk of capture, in the smallest pool, is no more than today's.

| Seats | 256 | 384 | 512 | 768 | 1,024 |
|---|---|---|---|---|---|
| Quorum | 171 | 252 | 331 | 489 | 646 |
| f = 2q − n − 1 | 85 | 119 | 149 | 209 | 267 |
| Captured by 15%, from a pool of three quarters | 1.4e-7 | 4.9e-8 | 1.1e-7 | 1.1e-7 | 1.1e-7 |
| Share of the honest that may die, with colluders silent, for a 1% chance of a stall | 14.0% | 16.6% | 18.5% | 20.7% | 22.0% |
| Stalled by the loss of 20% of the honest, with colluders silent | 0.31 | 0.14 | 0.043 | 0.0034 | 0.00017 |
| Stalled by the loss of a quarter of all relays, with colluders voting | 1.1e-3 | 1.0e-5 | 2.8e-8 | 1.0e-13 | 7.0e-20 |
| Captured by 20%, from the whole roster | 1.6e-7 | 6.3e-8 | 1.4e-7 | 1.7e-7 | 2.1e-7 |
| By 25% | 0.0011 | 0.0028 | 0.013 | 0.065 | 0.19 |
| By 33% | 0.44 | 0.79 | 0.97 | 1.0 | 1.0 |
| A seal in a client's bundle | 5.5 KB | 8.1 KB | 10.6 KB | 15.6 KB | 20.7 KB |

At 30,000 relays the quorums are 171, 252, 332, 490 and 648. Each entry is `scipy.stats.hypergeom.sf(k - 1, pool, bad, n)`, with k = 2q − n for a capture and n − q + 1 for a stall.

The sums show two costs that are easy to miss. The gain is paid for beyond the assumption: with 25% colluding, 512 seats are captured 12 times as often.
And no size bears the loss of a quarter of the honest while the colluders are silent: even 1,024 seats then stall in 31% of draws.

512 seats with a quorum of 332, which holds at both sizes, were built and measured. They [lost](committee-size.md#512-seats).

## Starting new rules

Colluders can [signal rules that they do not run](bugs/false-upgrade-signals.md), and so start them while a fifth of the relays have not upgraded. If they then fall silent, 71% of committees lack a quorum.

In version 3 the state keeps each relay's last signal. New rules start only with a term, and only if three quarters of the relays that count have signalled. That term's committee is drawn from those relays alone.
Stragglers then hold no seat, and the same attack stalls a draw of 256 with a chance of 6 × 10⁻⁹. In a small network that committee may have fewer seats than usual.

This cannot help the switch to version 3 itself, whose committee 0.3.0 must draw too.

## Reports

A round trip takes one byte, rounded up. Steps are 0.1 ms up to 6.4 ms. They then double with each doubling of the time, 32 steps to each, up to 204.8 ms.
The next 29 are 12.8 ms. So 0 to 252 are times up to 576 ms, 253 is slower, 254 is no answer and 255 is not asked. Up to 204.8 ms the error is at most 0.1 ms or 3.1%.

```
Report     u32 epoch, u32 relay, u16 newest_rules, bytes round_trips, Set ipv4_only
```

A signed report with 80 partners falls from 235 bytes to 157. The rule reads the times as today's units, so it needs no change. Check its accuracy with this scale before keeping it.

## Hash trees

A transfer on a thin line can be checked piece by piece only under a hash tree. Reports have one, and two more are added.

| Hash | Its leaves |
|---|---|
| `other_parts` | The count of parts in each section, then `H("other-part", section ‖ slot ‖ part hash)` for each part in order, then `agreed` and each difference |
| A state's | A first page with all but the long lists, and their lengths. Then the committee, the roster in pages of 128 relays, the former relays in pages of 512, and the tickets in pages of 8,192. |

The state's hash is `H("state-root", u32 pages ‖ root)`. A page is then about 64 KB at most.

## Room

`Set` holds numbers below 2¹⁹, and the roster 250,000 relays. Version 2 must keep its own limit of 100,000, since a join beyond that is ignored and this is sealed. A join beyond 250,000 is not due, and its node says why.
Former relays are kept up to max(32,768, R). Today's clients cannot read a table of over 100,000 rows.

Each relay has `bytes memory`, of at most 256, which belongs to the rule. The log carries it with the standing, to a former relay and back, and never reads it.

A state is then about 350 bytes a relay, or 10 MB at 30,000, and most of it changes in every epoch. So a node keeps the last two states, and the first of each term.
Any other follows by judging at most 23 blocks, and keepers hold whole terms. That is 0.4 MB an epoch. It changes no sealed byte.

## The order in which to build it

1. Freeze version 2: copy its `State`, `Block`, `List` and `Report` beside the old rules, and convert on reading, keeping each one's own hash.
2. The new `Set`, holdings and hash trees, which change every block.
3. Changes, then the listing. Turn tickets on.
4. One-byte times and the larger committee, each of which may lose its measurement.
