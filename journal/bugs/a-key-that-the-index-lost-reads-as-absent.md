# A key that the log's index had lost read as absent

Status: fixed

- **Found by** a model, by reading. In a store of ten values, single flipped bits in the index hid a value 695 times.
- **What it could do.** A start looks up only [the open epoch's rows](flipped-index-bit-hides-votes.md). A node's tickets, its promises about restarts and the list of restarts are older, so it could start as if it had none. A mirror answered 404 for a seal that it had, and `status` said nothing.
- **Cause.** Values have checksums, and SQLite's index has none.
- **Fix.** A search that one damaged entry hides or misleads always ends beside that entry. So a read that finds nothing checks the entries on each side: they must be in order, and the nearest must have the keys of their rows. Otherwise the store is damaged. Nothing new is stored, so older stores are covered too.
- **Options that lost, on argument.** Comparing the table with the index at each start, as the history's file does, reads most of an archive. A stored count of rows would not notice a changed key, or damage while the node runs.
- **What went wrong first.** A flip can turn a number into a NULL. SQLite's comparison then passes over that entry, and a search backward ends there, so each needed a check of its own.
- **Cost.** In a store of 20,000 values, a read that finds nothing takes 65 µs in place of 18. A flip in the key of a row itself, which used to pass unseen, can now make such a read report damage.
- **Limit.** A page that has lost whole entries and is otherwise in order still hides them, as after a flip in its count of entries, or a write that the disk dropped. A start finds that among the open epoch's rows, and `--recover` among all.
- **Test.** `StoreTest.NoFlippedBitInAnEntryOfTheIndexMakesAValueAbsent` flips each bit of each entry, and of the pointers to them.
