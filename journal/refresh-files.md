# One file for a client's whole gap

## The problem

Release 0.3.0 had one delta, from the epoch before. A client that missed an hour downloaded it in vain, then a handover, then the whole table.
Real clients do miss hours. We took this mix of gaps: 40% an hour, 35% two to six hours, 20% a day, 4% a week and 1% new, with 0.25% of the honest relays replaced in each epoch.
It cost 243 KB and 2.26 requests at 9,000 relays, and 684 KB at 30,000. We had calculated 190 and 600.

**The floor.** With no findings at all, a client still needs one seal (5.7 KB), 13.9 KB for each handover, and 24 random bytes for each relay that is new to it.
That is 22.8 KB at 9,000 and 40.4 at 30,000. So the aims of 20 and 40 KB are out of reach of any encoding. At either size, 15 KB of the floor are signatures and committees' keys.
Only shorter seals would move that, which means BLS, or fewer signers and so less safety. At 30,000, 25 KB are ids and addresses, which a client needs whole in order to hide which relays it wants.

## Which deltas

| Option | Why not |
|---|---|
| One delta from each earlier epoch | 168 files, and the name tells a mirror the hour of the last visit. A node keeps only 48 tables. |
| A chain of hourly deltas | A day of them is 24 × 4.6 KB at 9,000, against 29 KB, since the same fields change again and again. |
| Deltas from fixed anchor epochs | A client has an anchor's table only if it came in that hour. |
| Set reconciliation, with no history at the node | By arithmetic, about three times the bytes for each replaced relay. |
| **Span deltas** | A file restates every field that changed at any time in its span, so it is larger than the exact delta. |

Only the last was built. A span delta applies to any table of its span, so six files cover every gap up to 180 epochs. The steps are 1, 3, 7, 26, 72 and 180, which leaves slack around a day, a weekend and a week.
Relays that have gone are named by the shortest start of their id that no present relay shares, at about 2 bytes each.

The node keeps a *ledger*: for each field of each row, a byte that says how many epochs ago it last changed. It reads each table once, where 0.3.0 read three for its two files.
The ledger is saved, since it reaches further back than the tables that a node keeps.

## What each change gains

KB for `spread` 1, the seed that all choices were made on. Each row adds to the one above.

| | The mix, 9,000 | 30,000 |
|---|---|---|
| 0.3.0 | 243.3 | 679, 684, on other seeds |
| Span deltas, with aggregated handovers in the same file | 37.7 | 76.4 |
| The arithmetic code below, on other seeds | 36.2 | 68.8, 70.1 |

The rest were measured on single deltas at 9,000, without seal or handovers:

| | 1 epoch | 7 | 26 | Whole |
|---|---|---|---|---|
| The plain delta's format, zstd level 9 | 4.9 | | | 298.8 |
| Ids, addresses and claims in columns of their own, and ids without their shared starts | 4.9 | 15.0 | 30.6 | 246.9 |
| No zstd match under 7 bytes, since those in hex ids are chance | 4.8 | 14.5 | 29.4 | 240.5 |
| Level 16 ([zstd_columns.cc](refresh-files/zstd_columns.cc)) | 4.6 | 14.0 | 29.1 | 238.9 |
| An arithmetic code, in the context of the claim and the row's other fields | 3.5 | 11.2 | 23.7 | 230.7 |
| **And one bit for a row that does not change** | 3.5 | 11.4 | 23.9 | 231.6 |

The last row is for speed: it cut the hourly file's making from 7.9 ms to 4.5. We had believed that the encoding was near the entropy. That held only for each column taken alone.

What failed:

- Ranking values by their count in each town, and leaving the rest to zstd, gained under half as much as the arithmetic code ([policies.cc](client-table/policies.cc)).
- Teaching the coder the values of the unchanged rows first made it worse, by up to 9%: values that have just changed are not like those that stay.
- Rounding margins down to 3, 5, 10 or 20 would save 0.4 to 1.1 KB, but `--least-margin 4` would then mean 5.

[performance.md](../docs/performance.md#clients) has the result on other seeds. [build_for_release.sh](refresh-files/build_for_release.sh) builds the same benchmark with the code of 0.3.0.

## The price

- A mirror learns one of eight classes, where it learned one of four.
- A new client asks an old mirror once in vain. With a download function of the caller's, it cannot tell that from a dead mirror, and so asks a dead one twice.
- A new client whose checkpoint is over a day old takes all 32 handovers, which is twice what it needs on average, or 2.4 KB of the mix. Fewer would take a second request, or more whole tables in a node's memory.
- Nodes still make `update` and `bundle` if an old client asks. At 100,000 relays those two raised a node's peak memory by 110 MB, and the eight refresh files by 27, in one run on a busy machine.
