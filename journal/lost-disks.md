# Lost disks and old blocks

## A seat that forgot its votes

Simplex is safe only if a seat remembers that it voted to finalize or to nullify a view. A node with an empty disk cannot ask
its peers what it signed, since colluders can hold its old vote back until it has cast the other.

| Option | Why not |
|---|---|
| Abstain for a fixed time | Safety would read a clock. An epoch can stay open for days in a partition. |
| Abstain until the peers report a later epoch | They can show it any old epoch as the latest. |
| Chosen: abstain until a final block holds a fresh nonce of its own | That block was decided after the loss, so the old disk cannot have voted in a later epoch. The second epoch of waiting is slack. |

The model in `spec/` forks without the quarantine. The slack later stopped a network: see [quarantine.md](quarantine.md).

Our first design said that a node which sees its own signature on something that it did not sign stops. Ours stops voting and
enters quarantine, but keeps running. The usual cause is a restored snapshot of a virtual machine, and a process that exits is
restarted by systemd, finds the same signature, and loops while its relays go unverified. If the cause is a second copy of the
key, both copies notice again each time they resume, and the seat counts against f either way.

A review added the case that we had missed: a key that is moved to another node, whose store is healthy but holds none of its
votes. The store now records which keys it has hosted.

## Who keeps an old block

The log grows by about 26 GB a year, and a volunteer has 20 GB.

The first version drew 300 keepers among nodes. Nodes are free to create: 1,350 colluders can be 1,350 nodes, and beside 30
honest ones that leaves 6.5 honest copies of a block, and none for one block in 1,600. Subtracting 15% of the roster from the
count of nodes was proposed, but then a network of 1,000 machines would keep everything everywhere.

So the draw is by relay, of which colluders have 15%, and a node keeps a block if one of its relays is drawn. A node with many
relays keeps more, up to half. In the same worst case each block has 15 honest copies, and with one relay a node 255.
