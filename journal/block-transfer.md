# How a block travels

A block is 2.9 MB, and every member must hold it before voting. A leader with 100 Mbit/s needs a minute to send 255
copies. But nearly all of a block is reports that each node already has. So the leader sends an outline, the sets of slots,
and the others build the block from their pools. The doubt was what happens when colluders sign two reports each, so that
nobody's pool matches the leader's. [The alternative](block-transfer/whole-block.patch) fetches every part.

```
git apply journal/block-transfer/whole-block.patch      # On 67c6a9c, for the alternative.
build/bench/network_bench --nodes 150 --epoch-seconds 400 [--two-reports]
```

This is the simulator with 9,000 relays and 256 seats, one seed each, in virtual time.

| | Decided in view | Close to seal: median, 99% | Seated nodes' traffic after the close: median, worst | Others': median |
|---|---|---|---|---|
| **Outline** | 0 | 0.8, 1.6 s | 0.4, 0.7 MB | 0.06 MB |
| **Outline**, 1,350 relays sign twice | 0 | 3.5, 4.6 s | 1.5, 28 MB | 0.6 MB |
| Whole block | 8 | 64, 69 s | 20, 319 MB | 3.0 MB |
| Whole block, 1,350 relays sign twice | 27 | 472, 476 s | 67, 490 MB | 5.5 MB |

The outline wins by far, also under the attack. There the first build fails its hash, the node asks for an 8-byte tag of
each part, and fetches those that differ.

The comparison is unkind to the whole block. The patch keeps timeouts and allowances that were chosen for outlines, so
views expire while the block is on its way, and each new leader starts again with another. With longer views and relaying
it would do much better. It could not get under 2.9 MB for each node after the close, which is 2.3 s a hop on a slow line.

One weakness remains. Under the attack one node, which we take to be the leader, sends 28 MB: members ask the leader
first. On a 10 Mbit/s line that is 22 s, and its view would time out. We did not run that case.
