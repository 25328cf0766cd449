# The store

## The problem

A vote must be on the disk before it leaves, `saved` must outlive a power cut, and a node must never carry on from a
store that has silently lost something. Meanwhile two HTTP threads and perhaps a `recompute` read the same data, and a
3 MB block is erased every hour on a 20 GB disk.

## What holds the values

`journal/store/compare.py` has four designs and commits to each in turn. Medians of two runs on a busy virtual machine
(AMD EPYC, load 50 to 160); in the first the script had the lowest priority, and its times are mostly waits for a core.

| Synced commit, ms | 200 bytes (a vote) | 3 MB (a block) |
|---|---|---|
| SQLite, write-ahead log | 0.55 (first run 4.0) | 14.6 (20.1) |
| SQLite, rollback journal | 3.7 (20.0) | 35.1 (11.9) |
| One appended file | 0.27 (3.9) | 3.9 (2.8) |
| A file for each value | 1.15 (8.0) | 5.9 (3.8) |

Plain files win on blocks, by about 10 ms an hour. But sealing an epoch writes several values at once, and files would
need our own atomic commit, index and compaction. SQLite with its write-ahead log takes one sync for a vote, and readers
neither wait for the writer nor see a commit before that sync. A test reads from inside the sync to show it.

## What SQLite does not do for us

| Gap | What we do |
|---|---|
| It has no checksums, so a flipped byte in a value is returned as data. | BLAKE2b over each value and its key. |
| A process killed between write and sync leaves a commit in the kernel's memory. The next start sees it, could send the vote again, and then lose it in a power cut. After a failed sync the kernel may never write it. | Checkpoint at each start, which writes and syncs it anew. |
| It opens an empty file as an empty database, and would apply a leftover `-wal` to a new main file. | Both count as damage. A new store is made under another name and renamed. |
| A copied folder cannot be read on read-only media without `-wal` and `-shm`. | Keep those files at close. |
| `sqlite3_system_errno` is 0 after a failure in COMMIT. The test with a file size limit got "disk I/O error". | Read `errno`. |

SQLite also takes damage in the write-ahead log for its end, and drops the commits after it.
[A mark outside it](bugs/damaged-write-ahead-log-rolls-back.md) now shows that, for a second sync. Old values are checked only when they are read, or by
`doctor` and `--recover`, since reading gigabytes at each start would delay a return after a crash.

[slow-disks.md](slow-disks.md) says when commits and checkpoints are made, and how a commit avoids reading the disk.

## Compression

One epoch of a lab run with 9,000 relays and 256 seats, in bytes and time to compress:

| | Plain | zstd 1 | zstd 3 | zstd 19 |
|---|---|---|---|---|
| Block | 2,802,993 | 2,592,192 in 6 ms | 2,568,050 in 15 ms | 2,571,545 in 515 ms |
| State | 923,635 | 698,275 in 3 ms | 679,447 in 6 ms | 647,384 in 172 ms |
| Verdict | 847,640 | 166,518 in 2 ms | 156,538 in 3 ms | 116,524 in 237 ms |
| Decision, seal and openings | 39,387 | no gain | no gain | under 1% |

Commits are on the path from close to verdict, and higher levels gain 1% on what matters, so it is level 1. A value stays
plain unless it shrinks by 3%. An earlier run had suggested 20% off a block, but that epoch was incomplete, and runs of
"not asked" compress well. A block is nearly all signatures and noisy round trips, so only a change of its encoding could
shrink it further. These sizes make a year of the whole log 24.5 GB.

Freed pages are reused and the file is never vacuumed, so it stays at its largest size.

## Memory

A follower that caught up through four such epochs, in MB:

| glibc setting | Peak | Afterwards |
|---|---|---|
| Default | 74 | 73 |
| One arena | 59 | 59 |
| Buffers from 256 KiB mapped on their own | 57 | 43 |
| Both | 49 | 34 |

We took the third. With one arena the probe thread could wait for a lock that a descheduled worker holds, inside a round
trip that a partner is timing. We did not measure that effect.

## Starting beside a reader

A store began with `wal_checkpoint(TRUNCATE)`, so that a commit whose sync had failed was on disk before it was acted on.
That waits for every reader, so `doctor`'s snapshot made a start fail after 10 s. A passive checkpoint would skip the frames
after the snapshot, which are the ones in doubt, and a bare `fsync` skips pages that a failed one marked clean. The store now
writes the log's bytes over themselves and syncs them, before SQLite opens it. SQLite holds no lock on that file.
