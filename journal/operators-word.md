# The operator's word on a lost disk

## The problem

If over a third of the seats, or over 40% of the regulars, lose their disks in one epoch, the log waits for tickets that no store holds. A new ticket needs a block. So release 0.5.0 had no way out but a new launch.
Both records prove that nothing automatic can help ([seats](bugs/lost-tickets-pause-small-networks.md), [pledges](bugs/lost-disks-without-seats-stop-the-log.md)): a destroyed disk looks like one that runs behind a partition.

## The choice

The key's operator can tell the two apart, and assumption B already takes that word for `--new`, `--moved` and `--never-restored`. With `--lost-before-close N` a store takes the tickets that state N names for its keys, and speaks for the state before too.
Tickets are public, and only the store itself checks them. So no sealed byte, message or client changes, and nodes of 0.5.0 count the heir's votes. `src/protocol/common/signing_rights.h` has the argument. A model that reviewed release 0.5.0 proposed it.

| Option | Why not |
|---|---|
| Ask a quorum what the key signed | That needs a quorum that remembers, which is what is missing. |
| Let new disks pledge or copy votes | Both fork the models. |
| A gate of 50% and a record of 70% | It is safe, but a restart then bears fewer dead than the committee does. |
| The word waits in the store until the node reaches the stall | One command for an empty disk, but a backup of that disk would carry the word to a second machine. And the operator would give it without having seen the close. |
| The word names a time | It would stay valid in a script, through later losses. |

So the word is one commit on a stopped node, which must already be in that epoch and past its close. It needs no `--recover`, which would cost a sound store its tickets if the word were then refused.

## What the models changed

The first design had three conditions: the old stores have stopped for good, they did so before the close, and none endorsed a restart in that epoch or the last.

- **That forks** (`WORD_OF_A_FOLLOWER`). The others make a record valid without the old store. It follows the record, pledges for the new committee, and is destroyed. Its heir, on the old side, endorses a second record from the same base, which skips the new committee's block.
  So the third condition is that it neither endorsed nor followed one. An operator cannot know that of a dead disk, so the manual asks that nobody had tried a restart while it ran.
- **The seat could be lost again at once** (`HEIR_DRAWS_AS_USUAL`). A seat renews its ticket minutes before the close, so the block may name one that the lost disk drew. An heir now draws a replacement, which outranks that.
  A key without a seat has no ranks, and renews in every epoch if its reports are posted. So its heir also takes the ticket that the stalled epoch's block names, unless that bears the mark of a new store. Without that exception it forks (`HEIR_TAKES_ANY_DRAW`).

An inherited ticket also counts as drawn in the stalled epoch. Otherwise the lost disk's last report would make the heir take itself for an image, or warn of a second node.

## What a false word costs

The key then counts as a colluder. Two checks catch the likeliest mistakes, though safety rests on neither. `status` offers the flag only while it has seen no list by the node's seats. And an heir that meets such a list or vote erases its tickets, usually before it signs.
The time that `status` names is the earliest at which a member lists, 19 s before an hourly close. Clocks that are wrong on over f seats can close an epoch sooner, so the manual rules that case out.

## What remains

Disks that are lost after the stalled epoch's close may have voted in it, so nobody can vouch for them. A stall among the dead needs their return or a restart, as before.

## One owner

"May this store sign for this key?" was answered from five fields, which three files wrote. `SigningRights` now holds them all, and the rest of the node asks it. The stored form is unchanged, but for one new value that earlier releases ignore.
