# A disk image of any age votes, if its node missed a handover

Status: fixed

- **Found by** a model, on real nodes. A node without a seat was imaged in epoch 2, was down for the term's last epoch, and voted in epoch 8. So did its image.
- **Cause.** A key without a seat renewed its ticket only in the epoch that drew it.
- **Fix.** Such a key's reports now date its store. A store that finds a report from an epoch which it missed suspends that key's ticket, in the commit that seals or skips the epoch. A running key that has no report draws a ticket, so each epoch leaves one trace or the other. No sealed byte changes, so this holds under version 3 too.
- **Not chosen.** A ticket from every key in every epoch adds 0.7 MB to a block of 2.2 MB. One a term leaves an image a day. If an incoming seat that drew none abstained, an outage over a handover could pause the log for good.
- **Cost.** An epoch in which nodes run but report nothing has 77 bytes of ticket for each relay. A relay for which an outside prober reports while its node is down, and while it has no seat, lacks its ticket for one epoch after the return. If a stall needs that seat, it takes `--moved`.
  A model found that the first form of this fix also struck keys that had a seat in every term. `Tickets.StayWithASeatWhoseOperatorReportsWhileItsNodeIsOffForTerms` guards that.
- **What remains.** An image that was taken after its node's last report is, in all that the log can show, that node's disk, and [must vote](cloned-node-votes-until-noticed.md). At first that held for one from any time in that epoch, as a model found (`OfAnImageAreSuspendedByTheReportOfItsOwnEpoch`).
- **Tests.** `Tickets.EndTheVoteOfAnImageThatWasTakenWithoutASeat` and `OfAnImageAreSuspendedThoughItIsRestartedInTheOneEpochThatOutdatesIt`. The model forks with `REPORTS_DATE_NO_STORE`, and holds without it over 19 million states.
