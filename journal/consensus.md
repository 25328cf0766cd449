# Consensus: Simplex for one decision, and a seal after it

## The problem

The committee decides one block an hour, and no BFT engine is packaged for Debian, so we write one. Throughput does not
matter. What matters is that a reader can check the safety argument, that a restart cannot break it, and that a dead leader
costs seconds.

## Options

These were compared on paper. Only Simplex was built.

| | Tendermint | PBFT, or HotStuff-2 | Simplex |
|---|---|---|---|
| What a seat must remember | Its votes, a locked value and a valid value | Its votes and its highest certificate | Its votes |
| Message delays, proposal to decision | 3 | 3, or 5 through a leader | 3 |
| Delays to pass a dead leader, after the timeout | 2 | 1, and a view-change message with its own rules | 1 |
| Safety argument | Locks, and when they may be released | The view-change rule | One induction |

Simplex has no lock and no view-change message. The rules are 70 lines with no signatures, blocks or time in them
(`src/log/consensus.cc`), and the one thing that a disk must do is keep the votes.

Three things differ from the paper, which decides a chain.

- A proposal names no parent. With one decision, "going down, every view is nullified until one notarized this block" is the
  same rule, and leaves a leader nothing to get wrong.
- Certificates are not forwarded. One is 11 KB at 256 seats, so forwarding to 255 members is 2.8 MB, or 2.2 s on a 10 Mbit/s
  line, for something that nearly every member has just built for itself. They are announced, and fetched by whoever lacks one.
- After a notarization the next leader waits a second before proposing the same block again. The votes to finalize are
  nearly always on their way.

## The seal

Our first design had three separate things after a block: a beacon, a verdict certificate and a certified state hash. Each
would have needed its own way to be fetched by a node that missed it, and a node could be in several epochs at once.

They are one statement instead, and an epoch ends when a quorum has signed it. A node has one open epoch, catching up is
the same code as following, and clients, receipts and handovers all check one kind of certificate. A node whose own result
differs from the sealed one stops, so a miscompiled or damaged node cannot serve another answer.

The cost is one more message delay before `saved`, and that an epoch needs its quorum for about a second longer. We took a
quorum rather than f+1, although one honest signature would do for a deterministic result: forging a verdict for clients then
takes two thirds of a committee's keys rather than one third, which matters for keys that leak later. It doubles the
certificate, to 11 KB.

## What we got wrong

The first version closed an epoch at a member as soon as it held f+1 lists, so that a slow clock would not hold it up. But
f+1 lists show only that one honest clock says so. With f early lists from colluders, one honest clock that stepped forward
closed the epoch for everyone, and every report was refused. A member now follows f+1 lists only near its own close, or after a
whole epoch of steady time. [review.md](review.md) has this and the other findings, and [simulator.md](simulator.md) what the
simulator found.
