# Ids that the directory has dropped swell the roster

Status: open

- **Found by** a model, in [the design of listings](../listings.md#what-remains). An operator with 15% of the directory that lists new ids every 11 epochs has 36% of the roster.
  The dropped ones neither witness nor get seats. But they are drawn as neighbours and keepers, and count in whether an epoch is complete.
- **Cause.** A relay stays in the roster for a day after it was last steady, and those three draw on the whole roster.
- **Not yet tried.** They could draw on the listed alone, or eviction could come sooner, since standing outlives it.
- **Test.** `Unlisted.IdsThatWereDroppedForHalfADayLeaveRoomForTheirOperatorsNextSet`, which is expected to fail.
