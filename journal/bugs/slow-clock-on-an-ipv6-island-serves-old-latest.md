# A slow clock among cut-off IPv6 nodes serves an old `latest`

Status: fixed

- **Found by** a model that tested [the mend for slow clocks](slow-clock-serves-old-latest.md) on real nodes. A node with only IPv6 and no seat restarted on a slow clock, and then the only node with both families stopped. It served the replaced verdict as `latest` for most of an epoch.
- **Cause.** Before the close, the word of a node's own family is enough. But a node that started within the epoch knows the close only by its clock.
- **An option that lost, on argument.** If such a node needed the word of all families, one of a small family could never become level.
- **Fix.** Such a node takes the close to be ahead only while the same peers say that they have the epoch open.
- **Cost.** If most of them have fast clocks, it needs proof that much sooner.
- **Mended again.** If most of those peers' clocks were slow too, they told each other that the epoch was open. That word must now come from half of all relays, or from half of the seats, whom a node of a small family reaches by a roll call. It calls about every 15 s until the next epoch, and serves `held` if they do not answer (`CatchingUp.ASmallAddressFamilyWhoseClocksAreAllSlowServesNoOldLatest`).
- **Test.** `CatchingUp.ASmallAddressFamilyDoesNotVouchForANodeThatRestartedOnASlowClock`.
