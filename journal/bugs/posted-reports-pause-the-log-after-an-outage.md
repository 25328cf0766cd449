# Reports that are posted for absent nodes can pause the log after they return

Status: open

- **Found** by a model that tested release 0.5.0, four times in four.
- **What happens.** Three nodes of ten, without seats, are stopped while a program posts their relays' reports. So they are still drawn. Once two of the four seats are theirs, the log waits. They start again on their own disks, and it goes on waiting.
- **Cause.** A relay without a seat renews no ticket, so a report that was saved in its store's absence counted as a sign that the store is an image. A new ticket needs a block, and the block needs those seats.
- **Mended** for a node that judges the epochs which it missed, so for an absence of up to 48 epochs, or 24 MB of blocks. A posted report cannot pledge, so a regular's report dates its store only if it pledges, and any other only if it is in the short form, which nodes sign.
  A running node whose report shows nothing renews its ticket instead, so an image of it is outdated as before.
- **Cost.** One ticket an epoch, about 72 B, for each relay whose reports are posted while its node runs, or that may not pledge. An original on release 0.5.0 draws none, so its image keeps its vote while all its reports are posted.
- **Left.** A node that skips has only the roster, whose `last_report` does not say who made the report. It must still suspend the ticket. A mend needs the last pledge of each relay in the state.
  The way out is one start of those nodes with `--never-restored`.
- **Tests.** `OutsideProbers.*`, of which `LetTheLogGoOnThoughThoseNodesHaveToSkip` is expected to fail.
