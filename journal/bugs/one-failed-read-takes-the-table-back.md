# After one failed read a node served an older table

Status: fixed

- **Found** by a model that tested release 0.5.0. It killed a node just after a table was served, and failed one read in the next start.
- **Cause.** The node took any failure to load its last table for damage, and went on without it.
- **Fix.** Only known damage lets it go on. Any other failure ends that start. A first mend had it the other way round, and a second tester got past it with `EUCLEAN`.
- **Test.** `TableFlood.ANodeWhoseDiskFailsAReadAsItStartsServesThatTableOrStops`, which fails each read in turn.
