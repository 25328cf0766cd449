# One flipped bit in a page's header or pointers can still lose old history

Status: open

- **Found by** a model that tested [the parity](one-flipped-bit-in-a-value-loses-512-epochs.md). It lost history in 6 of 122 flips among the bytes in use of a file of 24 KB, and in 26 of 151 aimed at SQLite's own structure.
- **What happens.** The node makes the file again, and says `not-kept` for the epochs of that volume that its log has dropped. By reading, a flip in the table's root can lose every volume. No answer was false, and the old file is kept.
- **Cause.** SQLite then refuses or misses several rows that are themselves sound. The rebuild reads only through SQLite, and the parity mends one entry.
- **Not tried yet.** Each value has a checksum that covers its key, so rows could be taken from the pages themselves. SQLite's recovery extension does that, and is not part of the library that we link.
- **Test.** `IndexFileTest.LosesNothingToAFlippedBitInThePagesOwnHeader` is expected to fail.
