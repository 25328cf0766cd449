# A disk that came back after `--recover`, and skipped ahead, voted again

Status: fixed

- **Found by** a model that tested the core, on real nodes. A data disk did not mount, the node was recovered, and many epochs later the disk was back. With 2 of 6 seats it forked an epoch, if its relays had meanwhile left or changed their keys.
- **Cause.** A node that skips never reads the other disk's nonce, and goes by the last report that the state shows for each key. A key that has left the roster has none. [The earlier fix](remounted-disk-votes-again-with-old-keys.md) went by its siblings, but only by free ones.
- **Fix.** A skip holds back every key that lacks a slot before or after it, whatever its siblings show.
- **Cost.** Such a seat abstains though its node has lost nothing: for an epoch if another relay can sign its nonce, and otherwise until its term ends. A log that needs it [waits or pauses](skip-pauses-the-log.md). The simulator's demand that a sound node holds nothing back now excepts a key that had no slot, or arrears, in an epoch that it has just skipped. That is wider than the node's rule, which looks only at the skip's two ends.
- **What is left** is [an old store that reads no sign](returned-disk-finds-no-sign.md).
- **Tests.** `Quarantine.ADiskThatSkipsTheDepartureOfItsRelayAbstainsWithItsSeat`, and the script that found it.
