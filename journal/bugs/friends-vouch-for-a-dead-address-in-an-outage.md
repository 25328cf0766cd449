# Friends vouch for a dead second address in an outage

Status: fixed

- **Found by** the history check's `full-everything`, at 3,000 relays. While nine nodes of 30 were down, one verdict offered a colluder at an IPv6 address where nothing answered.
- **Cause.** No honest relay there has IPv6. An address passed once a third of the relay's quickest partners had timed it, and the dead did not count among those.
- **Mended.** They count now, and a quarter of the farther witnesses must get an answer too (`SecondAddress.IsNotVouchedForByFriendsWhileTheHonestAreDown`, `SecondAddress.ThatAnswersOnlyFriendsIsWithheld`).
