# Lying seats cost honest leaders their views

Status: fixed

- **Found** by a model that ran 240 machines, before any release had the cause. With 15% of the seats sending false dealings and lists, closes took 31 to 87 s. Each had one verdict.
- **Cause.** [The grid](../piece-grid.md) for a proposal's pieces, by the simulator's runs with and without it. Members did not get the block before their view ran out.
- **Fix.** The grid was taken back.
- **Cost.** Its gain of about 0.7 s when relays sign two reports.
- **Test.** `ThinLines.LoseNoViewToSeatsThatSendFalseDealingsAndLists`. With the grid that scene is decided in view 6.
