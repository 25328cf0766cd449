# A flipped bit in the store's index hid a node's votes

Status: fixed

**Found by** a model that tried to break the fixes to the store and to `relaunch`.

**How it showed.** With one bit flipped in the index entry of the first journal record, the node started as if it had never voted,
and `relaunch` dropped a sealed block.

**Cause.** Values have checksums, but SQLite's index has none, and a value that is not found looks like one that was never
written.

**Fix.** At each start, and in `relaunch`, every row since the newest state is looked up through the index. That needs nothing new
in the store, so it covers older stores too.

**Cost.** A start reads the keys of the open epoch's rows once more.

**Tests.** `StoreTest.NoFlippedBitInTheIndexHidesAVote`. The script that found it passes.
