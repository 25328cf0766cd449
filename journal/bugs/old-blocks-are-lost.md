# An old block is lost with its last keeper, and is not copied after a relaunch

Status: open
Known issue: an old block, with its saved reports, is gone but for its seal | all its keepers vanish within days, or in time after a relaunch, and no archive node has it | `Retention.AnOldBlockGoesWithItsLastKeeper`

- **Known** from the project's own records.
- **Cause.** Five years of blocks are about nine times what a volunteer's node may keep, so most nodes drop each one. Repair needs one holder left. After a relaunch the old blocks stay in the folders that operators set aside, which no running node serves or repairs.
- **Mended.** One disk no longer passes for twelve keepers: [one-disk-counts-as-many](one-disk-counts-as-many.md).
- **Left.** No rule that drops blocks can survive the loss of all that kept one. Copying across a relaunch was designed only as far as this: links, requests and the store's keys each name one network, so a node would have to run a second store and a second set of links for every predecessor, with keepers drawn from the new roster. No code was written for it. Until then, whoever relaunches should keep an archive node's folder of the old network.
- **The test** shows the first case only.
