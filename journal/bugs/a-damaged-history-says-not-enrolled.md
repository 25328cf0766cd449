# A flipped bit made the history call a verified relay `not-enrolled`

Status: fixed

- **Found** by a model that tested release 0.5.0. Eight of 84 flips in one page gave wrong answers for good.
- **Cause.** Only values had checksums. A key that SQLite's index had lost read as absent, and absent as empty. A header that forbade writing was not taken for damage either.
- **Fix.** The node compares the table's keys with the index's as it opens the file, and remembers them, so one that goes missing later is damage too. A rebuild takes each value under whichever copy of its key the checksum bears out, so such a flip loses nothing.
- **Left.** A flip in SQLite's header or schema, about 250 bytes, can leave nothing to copy. The node then has only the epochs that its log keeps, and says so.
- **Cost.** Opening reads the table's leaves, and the node holds about 50 bytes for each entry.
- **Tests.** `IndexFileTest.LosesNothingToAFlippedBitInEitherCopyOfAKey` and `LosesNothingToAHeaderThatForbidsWriting`.
