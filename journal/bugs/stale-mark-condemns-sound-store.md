# A store that the earlier release made anew is taken for a rollback

Status: open
Known issue: A sound store needs `--recover` once | After going back to the last release, replacing the store there, and upgrading again | `StoreTest.AStoreThatAnEarlierReleaseMadeAnewOpens`

**Found by** a model that tried to break the fixes to the store and to `relaunch`.

**How it showed.** An operator upgraded, went back, used `--recover` there on a damaged store, and upgraded again. The node
stopped and asked for `--recover`.

**Cause.** The earlier release leaves `log.sqlite-synced` beside the store that it makes.

**What was tried.** The mark could be ignored beside a store that has no count. But a backup from before the upgrade, restored
over the folder, looks just so, and that one has lost votes. So the node still stops. The message names both causes, and
`--recover` now keeps the store, so it costs one quarantine.

**Tests.** `StoreTest.AStoreThatAnEarlierReleaseMadeAnewOpens` is an expected failure. The finder's script still shows it.
