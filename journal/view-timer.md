# How long a view lasts

## The problem

With syncs of 5 s on all of nine nodes, an epoch was sealed 684 s after its close. With 6 s it was never sealed. A model found that on real nodes.

A view needs a sync at the leader and one at each voter, and either can queue behind another. It began at 4 s and grew by a second a view, and each failed view cost about four syncs. So the wait grew with the square of the sync's time.

## What we chose

A view lasts five *rounds*, if that is longer than before. A round is the longer of two times:

- **The node's last commit.** The driver times it. That serves even the first view, when all disks are slow.
- **The time from giving up on a view to that view's end.** That serves nodes with quick disks, when the quorum needs slow ones. It also covers slow lines and processors.

A leader could inflate the second, by making some members give up early: closing its links to them is enough. So every member now gives up as soon as f + 1 seats have. That costs nothing, since the rest could no longer finalize the view. At most f seats are then early, and the others end the next view on time, which ends it for the early ones too.

No message changes. A node of 0.4.0 keeps its short waits, and does not follow the f + 1.

## The options that lost

All lost on argument.

| Option | Why |
|---|---|
| Double the wait after each view that had a proposal | Six colluding leaders in a row cost 252 s, for 36 s now. Slow disks would still lose three views. |
| Double it after a view that was notarized too late | A leader can bring that about. |
| Believe all of the lists' spread, where 1 s is believed | Wrong clocks spread lists too, and so does every stall. |
| Only the node's own commit | Quick nodes give up on a view that needs slow ones. |
| Only the end of the last view | A slow node whose own unsynced votes complete the quorum measures nothing. |
| The longest round so far, and not the last | Leaders inflate f other seats in each view, and the waits compound. |
| Members state their sync times | It needs a message that 0.4.0 lacks, and covers only disks. |

## Measured

Nine real nodes, 36 seats and hourly epochs, with `libdriftway_slow_sync.so`. Each cell is one run, on a shared machine. The figures for 0.4.0 are the finder's.

| Seconds from close to seal | 0.4.0 | Now |
|---|---|---|
| Syncs of 5 s on nine nodes | 684 | 61 |
| 6 s on nine | Never | 72 |
| 12 s on four | 482 | 97 |
| 6 s on nine, of which two run 0.4.0 | | 80 |
| 2 s on nine, of which four do | 68 | 71 |
| 4 s on nine, of which five do | 422 | 305 |

So the gain comes once under a third of the seats run 0.4.0, and until then little is lost.

In the simulator we tried 4, 6, 7 and 9 slow nodes, with syncs of 2, 6 and 20 s and three seeds each. A seal took 4.5 to 10.9 syncs, where [five is the floor](slow-disks.md#the-floor) if all are slow.

## What is left

- Between 18% and a third of the seats may be slow, while colluders vote at once to end views and never for a block. No round then looks slow, and views grow by a second each, as before. But they also end without waiting for a sync. Those slow seats look just like colluders, so any quicker growth would serve colluders too.
- A view that a member did not give up leaves its last measure standing. So two colluding leaders in a row might inflate over f seats between them, and the third would get one view of five times the length. The same holds once, where a quorum needs nodes of 0.4.0. Neither was tried.
