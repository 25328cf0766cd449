# Slow disks

## The problem

With every disk held to 20 operations a second, close to served took 61 s at 99% of nodes, and `latest` answered 503.
On such a disk a write with its sync takes 8 to 10 operations, so 450 ms, and each further separate write takes 50 ms.

The driver committed each step's writes on the protocol's thread, before any other effect. `strace` on one member, in a
run with 1,500 relays on 40 nodes, showed 17 syncs between a close and the seal, where it takes 14 to 16 s. Four things add up:

- Every step that wrote had a sync of its own: list, late reports, certificate, vote, decision with block, opening,
  endorsement, seal, and then which epochs the node holds.
- The node heard and answered nothing meanwhile. So the first view timed out in every epoch, which means more votes and
  more syncs, and each hop between nodes without a seat waited for two syncs.
- SQLite checkpoints inside the commit that takes its log past 4 MB, which at 9,000 relays is the one that holds the block. That is two
  more syncs, scattered writes, and a third sync when the log starts over.
- The view that HTTP clients get goes stale after 8 s without a step, and then `latest` is 503.

## The floor

A sync can be left out only if nobody can be misled by what a crash would undo. Five cannot, and each waits for the one before:

| Sync | Why |
|---|---|
| A member's list | It vouches for reports, and must not be signed twice. |
| The leader's proposal, with its block and vote | A leader that met a proposal of its own that it had forgotten would enter quarantine. |
| The vote to notarize, with the block | Safety |
| The vote to finalize, with the certificate | Safety |
| The seal, with block, state and verdict | `saved` and `latest` must not go back. |

That is 2.25 s, and 0.35 s for the 3.5 MB of the last, on top of the wait with fast disks. The last is paid once, and
not once a hop, if a node passes a seal on before its own sync.

## What we did

`protocol/commit_queue.h` orders writes and messages, and does no I/O, so that the simulator runs it too. Commits are a
prefix of the steps, so a crash gives a state that the old driver could have left. What is new is that peers may have
heard more than that state holds: a certificate, a decision, an opening, an endorsement or a seal. None can be contradicted
afterwards. A decision rests on a quorum's synced votes to finalize, each with the block on disk, and the rest follows from
the block. If the node's own unsynced vote completed that quorum, all that follows waits behind the vote.

One message that is no signature is a promise too: a peer may drop an old epoch when told that this node holds it.

## What each change gains

In the simulator, with 60 nodes, 16 seats, hourly epochs and 450 ms for every sync, over six epochs. It has no checkpoints and no cost
for bulk, and always starts jobs at once, so it flatters the first row. `slow-disks/options.patch` has the switches and the measurement.

| Close to a synced seal, s | Median | 99% |
|---|---|---|
| Commits block, and every write holds messages, as before | 5.85 | 6.15 |
| Only a thread and group commits | 5.91 | 6.37 |
| Only promises hold messages, and commits still block | 4.19 | 5.51 |
| Both, and every write starts a commit | 3.59 | 4.20 |
| Both, and blocks and certificates wait for the next commit (chosen) | 3.40 | 4.02 |
| Fast disks | 1.17 | 1.83 |

The chosen row is five syncs above the last, which is the floor. We had expected the thread to be the gain. By itself it gains
nothing: messages wait for the same syncs. It pays once most messages need not wait, and it keeps the view fresh.

Checkpoints now come a second after a commit that moves the head, on the same thread. By count that takes three syncs and
about 7 MB of writes off the path, in every epoch at 9,000 relays. We did not time that change alone. A commit still makes one first if the log
reaches 128 MB. The log may now stay at 16 MB and not 8, so that it is overwritten in place.

## Real processes

On a quiet machine with 32 cores, before the work on timers and round trips:

```
build/driftway-lab run --relays 9000 --nodes 100 --uneven --epochs 1 --epoch-seconds 48 --warm-up-seconds 12 \
    --deadline-seconds 90 --least-verified 0 --disk-iops 20 --out DIR
```

| Close to served, s | Median | 99% | View | Peak memory, median |
|---|---|---|---|---|
| Commits block (one run only) | 9.12 | 11.83 | 1 | 71 MB |
| The queue (three runs) | 4.06, 4.09, 4.29 | 4.49, 4.46, 4.74 | 0 | 73 MB |

The decision comes at 2.3 s and the seal at 2.7 s. Its commit takes the other 1.3 s, of which 0.75 s is the disk. We take the rest for
100 nodes compressing a block at once on 32 cores, but have no profile of it. A client that asked one node for `latest` ten times a second got no 503, and
its slowest answer took 0.22 s.

The lab's disk is kinder than a real one. It does not slow reads or other files, and the old code took 12 s on it and gave no 503, against 61 s on
separate machines. An epoch of 48 s also announces four times as often as an hourly one. So only separate machines can confirm the figure.

## What we left

- Serving the verdict before its sync would save 0.8 s. After a power cut everywhere, `latest` could then go back.
- Writing the block after the seal would save 0.25 s, but a receipt needs it, and so does "whoever has the openings has the block".
- Holding only the promise, and letting later messages pass it. Links would no longer keep their order, and the argument
  above would need a case for each message. The table shows no time left for it to gain.
- A file of our own for the journal. A commit is already one sync and one run of pages.

## Wrong turns

The lab's first slow disk charged an operation for each `pwrite` that did not follow the last. Five of 40 nodes then took
6.4 s and the rest 3.0 s, although all had sealed by 2.5 s. SQLite's small cache spills, and it then rewrites frame headers all over the log. The kernel
merges those pages, so the library now counts runs of dirty pages.

The simulator's chronicle learned of decisions from commits. Once openings could leave before that commit, it would have called
them early. It now learns of a step when its messages are released or its writes are synced, whichever is first, and so also holds
decisions and seals that a crash then undid against all later ones. It must not learn sooner: a step that is held back may
rest on the node's own unsynced vote. The Sync checks still go by the disk alone.

## Commits that read

On 250 machines the seal's commit took up to 42 s, from the second epoch on
([separate-machines.md](separate-machines.md#the-wait-on-250-machines)). We suspected checkpoints, queued writes and ext4's journal.
It was none of them. On eight machines at 20 IOPS we traced each request to the block devices, and each `pwrite` of two nodes.
A slow commit there, of 2 to 4 s, was a row of single 4 KiB **reads**, 20 a second, made inside `pwrite`.

- These machines drop idle pages from the cache within a minute or so, although memory is free. A small server will do the like in an idle hour.
- After its first compaction the write-ahead log is overwritten in place.
- A frame is 24 bytes and a page, so no write covers a whole page of the file. The kernel must read each dropped page first, and does not read ahead for a write.

The seal's 3.5 MB are 850 pages, which at 50 ms make 42.5 s. Epoch 1 was quick because it appended.

`build/bench/cold_commits FOLDER` drives the real store through six epochs of a member, drops the cache before the reports and
before the votes, and keeps two epochs. It found two more causes, which a run of four epochs cannot meet, since nothing is dropped before the 48th.
Each row ran once on two such machines at 20 IOPS, one that reads 2.5 MB ahead and one 128 KB. The slow rows were stopped in epoch 4.

| Epochs 1 to 5, s | The reports' commit | The seal's commit | The compaction |
|---|---|---|---|
| Before | 36 to 40 | 47 to 58 | 0.8 to 2.6 |
| Only marks | 34 to 41 | 44 to 47 | 2.1 to 12 |
| Only aligned writes | 0.4 to 0.9 | 2.2 to 8.7, and 44 in epoch 5 | 0.7 to 2.8 |
| Both | 0.4 to 0.5 | 0.2 to 0.3 | 1.9 to 5.4, and 39 to 41 in epoch 5 |
| Both, and large pages (eight machines) | 0.4 to 1.3 | 0.2 to 0.3, and once 1.3 | 1.6 to 6.2 |

1. **Aligned writes.** `store/whole_page_vfs.h` gathers SQLite's writes to the log into aligned pieces, so only the two ends of a commit can need a read.
2. **Marks.** SQLite deletes a value by following its chain of pages, and the seal erases the journal and an old epoch. A commit now only marks
   a value as erased, and the compaction deletes it.
3. **Pages of 64 KiB.** Freed pages are reused in any order, often backwards, which defeats read-ahead: that is epoch 5. It would also have slowed a client's
   read of an old block or state. After 1,500 modelled epochs (`slow-disks/page_order.py`), a median block had 494 jumps with pages of 4 KiB, 122 with 16 and 35 with 64.
   The file was 2.6%, 6.7% and 6.3% larger than its values. A vote now writes 128 KB and not 28, which is still one request.
4. **Room ahead.** A sync that lengthens the log takes 9 operations, and one that overwrites takes 3. The log now doubles, with zeros, by 8 MB at most.

| Eight machines of six cores, 9,000 relays, 20 IOPS, epochs of 45 s, one run each | Close to served in epoch 1, s | In later epochs |
|---|---|---|
| Before | 3.1 to 3.7 | 1.4 to 5.4 |
| 1 and 2 | 4.3 | 1.0 to 1.6 |
| All four | 1.0 to 1.8 | 1.2 to 1.9 |

In the first row most pages were still cached. We do not know why epoch 1 was slower in the second. The trace cost some operations in all three.

So the floor above was too high. Five syncs of three operations, and three more requests for the seal's bulk, are 0.9 s. A vote takes 0.15 s and the seal 0.2 to 0.3 s,
which is that floor.

On 250 machines, 99% of nodes then served within 6.4 to 7.8 s ([separate-machines.md](separate-machines.md#the-same-250-again)).

We did not try these. Truncating the log after each compaction would avoid the reads, but make every sync a long one. Reading the log ahead of a commit
leaves a read for each gap in the cache. Locking it in memory needs more than the usual limit of 8 MB.

The lab's slow disk now charges a read for each page that is partly overwritten. With it the benchmark predicts 34 s and 44 s for the old commits, and 1.3 s and 0.9 s for the new.
It still charges every sync as a long one.
