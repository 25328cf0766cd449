# What a failure over a peer's bytes may cost

A node ran each message under a guard that closed the link on any defect. But messages leave state behind, and later steps read it unguarded. [One faulty leader](bugs/a-faulty-leader-ends-every-member.md) used that to end every member.

## The design

There are three layers. Each loses only what the node can do without.

| Where it fails | What is lost | Who is dropped |
|---|---|---|
| A message, or later work for one link: gossip, a held request, a roll call | What was kept for that link | That peer, by name |
| A later step of a block's fetch | That fetch, which begins again. The view's timer runs on. | The peers that spoke of its pieces, by name |
| Any other step, or a job | All that is in memory. The logic starts afresh from the store (`src/protocol/revival.h`). | All |

The last is a crash and a start, without the process ending, so it needs no new safety argument, and clients are served throughout. The simulator and the fuzzers count it as a failure, so it hides no defect from the tests.

A node still exits if it cannot write, if its own work needs a damaged value, or if its result differs from a seal. It also exits on a failure that comes before any peer has spoken, since no peer can be the cause.

## What lost

These were judged by argument, and not built.

| Option | Why not |
|---|---|
| A guard around each part of a step, and carry on | A voter or ticket guard that is cut off midway has a state that no proof covers. |
| Only the fresh start | It restarts the view's timer, so a leader could hold its view for ever, as it did through the exits. |
| Dropping the last peer that spoke | The failure came in a tick, after other links had closed. It would blame an honest peer, and keep the bad state. |

## What it does not give

If a signed item that every member keeps trips a defect in the last layer, nodes stay up but may start afresh again and again. That layer cannot name the sender.
