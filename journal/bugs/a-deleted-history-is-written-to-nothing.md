# A history file that was deleted under a running node lost all later epochs too

Status: fixed

- **Found by** a model that tested real nodes. After the next restart, 23 of the 28 epochs from after the deletion were `not-kept`.
- **Cause.** SQLite goes on writing to a file that has lost its name.
- **Fix.** The node compares the inodes and sizes of the file and its write-ahead log with those that it left. After any difference or damage, it copies what its open connection can still read to a new file, volume by volume. The log's index is on the heap, so there is no mapped file to cut, and no other process can take the lock.
- **Cost.** The `sqlite3` shell cannot open the file while the node runs. A repair needs room for a second copy.
- **Tests.** The `IndexFile` tests
- **A gap,** which another model found by reading: a file that was deleted during a commit passed for sound (`IndexFile.IsMadeAgainIfItIsDeletedDuringACommit`).
