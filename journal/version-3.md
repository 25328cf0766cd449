# The sealed bytes of version 3

This covers what version 3 changes in the log, but for [tickets](tickets.md) and the rule itself. [formats.md](../docs/formats.md#the-log) has the bytes. R is the size of the roster.

## What must not change

- Nodes of 0.3.0 help to seal the state of the first new epoch, S. So that state keeps the old bytes, and the block of S is the first in the new form.
- `Statement`, `Header`, `Seal`, `Handover` and the receipt's path keep their layout, so that clients of 0.3.0 go on.
- Before S, both programs must find exactly the same parts valid, or a colluder could split them.

Each value says its own form, so that a reader needs no state. The mark is always something that no valid old value can have, whoever signs it.
The top bit of a report's `newest_rules` would not do, since a colluder may set it under version 2.

| Value | Its mark |
|---|---|
| State | The top bit of `rules` |
| Header | The top two bits of `reports`: one for the block, and one for its state |
| List | A count that is not in its shortest form |
| Report | The top bit of `relay` |

Old relays are converted on reading, in `past/format2`, and keep every bit. Old lists, headers and blocks differ by a few lines each, and are read beside the new ones.
The plan was to freeze copies of all of them. But this release must still make, sign and vote on old blocks until the switch, so those lines can go only with the next release. Most are in `past/log` and `past/quarantine`.

`past/rule2` had copies of 600 lines of geometry that version 3 never changed. They are gone, and the pinned vectors guard the shared files.
The store's fence against 0.2.0 stays. It keeps that release from voting without counting its commits, after which a backup would pass for the live folder.

## Standing

The log reads three things of a relay's standing: whether it is a witness, since when it is verified, and whether its address has changed. The rest is `memory`, of at most 256 bytes, which only the rule reads.
Version 2's memory is three counts. Version 3 carries those over when it first reads them, and not in a pass at the switch. So the same code serves a former relay, a suspended one, an incomplete first epoch and a relaunch.

## The proven tier

Clients of 0.3.0 refuse a basis that they do not know, and hash what they decoded. So the tier must hide in a field that they have.

| Option | Outcome |
|---|---|
| The top bit of `margin` | Built first. The released `fetch` then printed 32,779 for 11, and `--least-margin 20` passed that relay. |
| The parity of `margin` | Not built. A table has nowhere to say that it means this. |
| **`within_km` off by one** | Kept. 500 and 1,000 become one more, which only understates. 250 becomes 249, which those clients rank as 250, so they do not pile onto the few proven. |

## Lists

A list holds three sets, and every member sends its own to every other. With 3% of 30,000 reports missing, each takes 1.8 KB, though honest members nearly agree.

The first design had a list sign only the hash of its *holding*, and a block carry each distinct holding as a difference. That needs two new sealed structures, and a list that is not valid until its holding has come.
The same bytes can be spared without sealing anything. A list is sent as its time, its signature and the hash of the rest, and the receiver completes it from a list that it has.
Subscribers get a block's lists in that form too, and the store's compression removes the repeats on disk.

These are single runs of `network_bench --relays 30000 --nodes 32 --epoch-seconds 1200 --missing 0.03 --line-mbit 10`, in virtual time, built with `-O1`.

| | Whole lists | Short lists |
|---|---|---|
| Lists that a member sends, on average | 459 KB | 27 KB |
| From the close to a quorum of lists, at worst | 0.59 s | 0.16 s |
| To the seal | 1.56 s | 1.19 s |

Lists of up to 400 bytes go whole. A receiver whose own holding differs pays one round trip. If every member's differed, all would pay that and gain nothing. That case was not measured.

The one sealed change is that a set is written as bits where runs would be longer. Without it, a colluder's list would not fit a page at 250,000 relays.

## Roster changes

Under version 2 a block takes 128 changes for good, and a leader may leave one out. Version 3 treats a change as it treats a report: a block holds exactly those that f + 1 lists name.

| | A change to a relay of the roster | A join |
|---|---|---|
| Its slot | The relay's place | R plus a hash of the id and the beacon, below 32,768 |
| A list names at most | max(`most_changes`, R / 32) | max(`most_changes`, R / 16) |
| An honest member names first | Those whose last change is oldest | Half by age, and half by slot, much [as before](roster-changes.md#what-failed) |

A name is the slot and a tag of what the directory must vouch for. So a sender cannot split the lists by signing several claims.

- Joins have a quota of their own, so an existing relay never waits behind newcomers.
- Colluders who change in every epoch go to the back. By calculation, a first wave of 15% delays an honest change by five epochs at most.
- Tor's largest hour added a third to the roster. In the simulator, 215 joins on 640 relays clear in six epochs or fewer. At 9,000 relays version 2 takes 24.
  On 26 real nodes, 3,020 joined 9,000 in six blocks, and every epoch was complete. A new address that was asked for meanwhile was in a verdict two epochs later, and no newcomer got a seat.
  That is one run of `tests/faults/joins_test.py` with `FULL_SIZE=1`, which took nine minutes.
- Lists can differ, so with colluders' help a block can hold about twice a quota.

The first design let a list name any number of requests, and had the block cut them down. Putting the quota on the list made that second rule needless.

**It also missed a way to stall the log.** A pool keeps one request a slot. If it has another than the due one, gossip never brings the right one. Two joins meet in a slot by chance in every flood, and a colluder can sign both a departure and a new key.
So a leader asks for what it lacks from members whose lists name it. From the fourth view on it prefers the lists that name least of what has not come. A member has each request that it names on its disk.

Eight bytes of tag are enough. To take an honest id, a leader needs a second preimage within the epoch, and only while that id has a request waiting.
An operator can find a collision for its own id, and so enrol an address that the directory lacks. That entry is unlisted from its next close on. [Version 4 has longer tags](bugs/a-tags-collision-enrols-an-unlisted-address.md).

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

A round trip takes one byte, so a signed report with 80 partners falls from 235 bytes to 156. Steps are 0.16 ms up to 10 ms, and then 32 to each doubling.
Reports of two bytes stay valid, so outside probers go on working.

These are the shares of the honest verified and of the false accepted, from `driftway-lab report --rules 3 --first-seed 3100000` with [a patch](version-3/one-byte.patch) that rounds the times.
The rule changed between the two pairs of runs.

| Rounding | Seeds | Usual families | With two bytes | Running networks | With two bytes |
|---|---|---|---|---|---|
| Up, as first designed | 8 | 96.1 / 4.7 | 96.4 / 3.6 | 97.0 / 6.4 | 97.0 / 7.3 |
| **To the nearest** | 10 | 96.4 / 3.0 | 96.3 / 2.8 | 96.8 / 5.1 | 96.9 / 4.4 |

Rounding up makes everybody about 1% slower, which lost 0.3 points of the honest. Single cases move the second figure by a point either way, so these runs cannot show that rounding to the nearest is free.
Wild worlds were not played. A time can now be 0.08 ms or 1.6% quicker than it was measured. Nodes can go back to two bytes without a new version.

## Hash trees

A transfer on a thin line can be checked piece by piece only under a hash tree. Reports had one.

`other_parts` is now the root of a tree whose leaves are the block's other pieces. Each of those travels with a path of 352 bytes, and a false guide is known by its first piece.

A state is hashed as a flat list of the hashes of each 64 KB of its encoding. That list comes with the first page, and is 5 KB at 30,000 relays, so no paths are needed.
Pages of whole relays were planned, so that a client could learn a larger committee's quorum from the first. Nothing needs that while the quorum follows from the seats.
Five liars held a download of 9,000 relays' state for 95 s, and now for under 10 s.

## Room

`Set` holds numbers below 300,000, and the roster 250,000 relays. Version 2 keeps its own limit of 100,000, since a join beyond that is ignored and this is sealed.
Former relays still end at 32,768. Clients of 0.3.0 cannot read a table of over 100,000 rows. No network of that size has been run.

## Storing states

The rule's memory makes a state 320 bytes a relay, which is more than its block. These are from a run of 3,000 relays on real processes.

| Stored | KB |
|---|---|
| Whole, compressed | 666 |
| As its difference from the state 1, 3, 6 or 9 epochs later | 94, 174, 263, 330 |
| The block, and the verdict | 406, 51 |

So the store keeps every twelfth state whole, and each of the eleven before it as a zstd difference from that one. That is about 95 bytes a relay in place of 222. It takes 10 ms at this size, after the seal, and no reader knows of it.
The base is the later state, because nodes drop the oldest first. A state that outlives its base is made whole again.

**So this helps archives, recent epochs and young networks, but not a keeper's scattered share.** For that, shares must be drawn by runs of twelve, which changes no sealed byte.
Keeping one state a term and judging up to 23 blocks again would need only 10 bytes a relay. It was not built, since every old explanation, export and repair would then cost seconds of judging.
