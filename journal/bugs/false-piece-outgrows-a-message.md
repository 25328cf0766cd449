# A false piece can make one honest node close another's link

Status: fixed

- **Found by** a model that read the fetching of [pieces](../../docs/protocol.md#how-a-block-travels), before any release had it.
- **Cause.** A liar's piece may fill a whole message, and leave out the parts that its receiver holds. Passed on with those parts, it is larger than a message may be.
- **Fix.** A piece that could not be passed on is refused.
- **Test.** `BlockFetchTest.TakesNoPieceThatIsLargerThanAMessage`.
