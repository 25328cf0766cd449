# A power cut of every node let the lost disks of two epochs add up again

Status: open

- **Found** by the sweep: `simulate --seats 4 --seeds 100149`. The log stopped for good, and nothing forked.
- **What happened.** Two of six relays lost their disks in one epoch, so the others [pledged early](lost-disks-of-two-epochs-add-up.md) in the next. One of those then lost its disk, and later every node lost power. Only half could pledge.
- **Cause.** An early pledge was on its signer's disk, and in the other nodes' memory alone.
- **Fix.** Each member writes those that it holds to its journal, at most once a second. That is at most 68 B a relay, and nothing in a calm epoch.
  The first fix wrote them once, 25 s into an hourly epoch, and seed 169 of the usual sweep then cut the power after 8.
- **Left.** A disk may go before its pledge has left: in seed 100366 of the same sweep, one went a second after the seal.
  That is [the loss of over 40% in one epoch](lost-disks-without-seats-stop-the-log.md). The seed plays out otherwise since the fix, and passes.
  Disks that were lost in the epoch before a stall likewise count against a restart.
- **Tried for that rest.** Either the new disk speaks sooner, or the old one speaks ahead. The first forks the model, as `NEW_TICKET_PLEDGES` and `NEW_TICKET_ENDORSES`.
  The second is a pledge before its head is on the disk, which is `PLEDGE_BEFORE_SYNC`, and forks too: the old committee could then seal two epochs after a restart.
- **The way out** is [the operator's word](../operators-word.md), which gives a new disk the voice of both epochs.
- **Tests.** `LostDisksWithoutSeats.OfTwoEpochsDoNotAddUpThoughEveryNodeThenLosesPower` and `OfTwoEpochsDoNotAddUpThoughThePowerGoesJustAfterTheSeal` show the fix. `LostDisks.OfTwoEpochsDoNotAddUpThoughSomeGoBeforeTheyCanPledge` is expected to fail until the word is given.
