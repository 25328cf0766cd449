# A power cut of every node let the lost disks of two epochs add up again

Status: fixed

- **Found** by the sweep: `simulate --seats 4 --seeds 100149`. The log stopped for good, and nothing forked.
- **What happened.** Two of six relays lost their disks in one epoch, so the others [pledged early](lost-disks-of-two-epochs-add-up.md) in the next. One of those then lost its disk, and later every node lost power. Only half could pledge.
- **Cause.** An early pledge was on its signer's disk, and in the other nodes' memory alone.
- **Fix.** Each member writes those that it holds to its journal, once, 25 s into an hourly epoch. That is at most 68 B a relay, and nothing in a calm epoch.
- **Left.** The disk and the power may both go within those seconds. A disk may also go before its pledge has left: in seed 100366 of the same sweep, one went a second after the seal.
  That is [the loss of over 40% in one epoch](lost-disks-without-seats-stop-the-log.md). The seed plays out otherwise since the fix, and passes.
- **Test.** `LostDisksWithoutSeats.OfTwoEpochsDoNotAddUpThoughEveryNodeThenLosesPower`.
