# One encoding, derived from the structs

## The problem

Hashes and signatures need exactly one encoding for each value, and there are some sixty structures. A hand-written writer and
reader for each would be two more places to get every one wrong, and the readers are what a hostile peer reaches first.

## Options

| Option | Why not |
|---|---|
| Protocol Buffers, CBOR | Neither is canonical as its libraries read it. We would have to encode again and compare after every decode. |
| A `fields()` list in each struct | A field left off the list is silently not signed. |
| Boost.PFR, which visits a plain struct's fields | Built first, and passed its tests. g++ 12 then hit an internal compiler error in PFR's field counting on `Block`. |
| Structured bindings, with our own count of the fields | Chosen: 55 lines. A wrong count does not compile. |

So there is one reader, and its bounds (length against the bytes left, memory against the input's size, shortest counts) hold
for every message and table. The risk is the reverse of the usual one: adding a field changes the format without a word. A
verifier written from `docs/formats.md` alone runs against a live cluster to catch that.

## Sets

Lists name up to 9,000 relays each, twice, and a block has 171 of them. As plain bitmaps that is 385 KB a block, all of it sent
after the close. Nearly all those sets are full, and announcements of new reports are nearly empty, so sets are encoded as
runs: 4 bytes when full, and about 370 with 2% missing. The worst case, every other relay, is 9 KB. An honest leader takes the
fullest lists, so a colluder's ragged list gets in only when its friends lead.
