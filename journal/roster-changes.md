# Roster changes: asked for again each epoch

## The problem

Changes must be signed, bounded, not replayable, served oldest first, and admitted only against f+1 directories, while 1,350
colluders try to fill the queue.

## Options

**A durable queue of signed requests** was the first plan. A request stays valid for a week, so anyone can replay a join after
its relay has left. That needs tombstones in the certified state, a second gossip mechanism that outlives epochs, and an answer
to what happens when the operator changes their mind.

**Asking again each epoch** was built. A node compares its settings with the roster and signs the difference, for this epoch
only. Nothing can be replayed, changes are one more shelf in the epoch's pool, and the operator's whole interface is the
configuration file. Members remember only since when each id has been waiting.

The pool is indexed by slot, and a join has no roster index, so its slot is a hash of its id and the beacon. With all 1,350
colluders asking, an honest change collides in 4% of epochs and waits for the next beacon.

## What failed

The first version had lists name the 128 oldest changes by hash, and a block take only those that f+1 named. A review broke it
with 128 relays and no seat: each sends every member a different version of its change. No hash ever reaches f+1, they stay the
oldest, and they fill every list for ever. Nobody joins, and no node leaves quarantine.

| Repair | Result |
|---|---|
| Name changes by id | Three groups of 128, each shown to a third of the members just before the cutoff, do the same. |
| Send a change that was named in vain to the back | An honest change then reaches the front at different members in different epochs, and is named in vain itself. |
| Name every waiting change | 43 KB a list and 7 MB a block under attack. |
| Chosen: only a new id, key or address needs lists, which name what the directory says, for the oldest and as many again by slot | The sender cannot vary what is named. Colluders can spoil the order of age, but can only push an honest join down the order of slots, where it is among the first 128 of 1,350 in about one epoch of eleven. |

## Standing

A new key, address or claim starts without standing. Carrying standing to a new key would need the old key's signature, which
is what an operator with a lost or stolen key cannot give, and a relay earns standing back in a few epochs.
