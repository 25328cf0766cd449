# Verified liars who arrive a few at a time raise no alarm

Status: open

- **Found by** a model that measured the alarms. About a fifth of the lab's late attacks raised none.
- **Cause.** Each sign needed many relays in one place and epoch. [Liars whom the rule refuses](refused-liars-raise-no-alarm.md) now add up. Those whom it verifies look like a country that grows.
- **Tried.** The whole network as one more place, with joins summed over five epochs. Neither variant is kept. The runs are those of [the journal](../history.md#rates-under-version-4), with 2,000 relays, before `doubted` was a sign.

  | Variant | Attacks found of 60, from seed 920000 | From 940000 | Alarms in six calm weeks |
  |---|---|---|---|
  | Neither | 48 | 47 | 9 |
  | Joins of 40 plus 8% of the network | 54 | Not run | 5,690 |
  | [The same, if the roster grew by as many](../history/whole-network.patch) | 48 | 49 | 9 |

  As many honest relays come and go in five hours of a rough world.
- **Mended in part.** Both variants looked back five epochs, and liars can be slower than any window. But the roster says since when it has had each entry. So the sign `turnover` needs no window: it looks for any epoch since which half of a country is new, beyond the churn of the rest of the network.
  In 20 cases of `trickle` from seed 920000, with 2,000 relays for 24 epochs, its first form was raised 14 times, and nine cases have an alarm where eight had. The other families are found as before.
- **Mended again.** A change of port made a whole node new, and that alarm then hid a real takeover. Now such a change raises nothing, a relay that has stayed verified keeps its age, and the sign is raised again as the newcomers double (`SealedLog.ANewPortDoesNotMakeAVerifiedRelayANewcomer`).
- **Cost.** Three more alarms in six calm weeks, all for one country that hovered at the bar. Only epochs of version 4 get the sign, or nodes that had examined the earlier ones would differ from the rest. A relaunch forgets the dates, and colluders who change their entries can add their 15% to the churn.
- **Tried next:** a lower share of the country for `turnover`, beside its 20 relays. The attacks are 12 cases of `trickle` as above. The calm weeks are one each of the worlds `rough`, `wild` and `varied`, with 2,000 relays from seed 910001.

  | Share | Half, as built | A third | A quarter | None |
  |---|---|---|---|---|
  | Cases with an alarm that lists mostly colluders | 7 | 8 | 8 | 9 |
  | Alarms in three calm weeks | 2 | 3 | 3 | 47 |

  Only the last would cover every minority, and with 9,000 relays it raised 18 alarms in 56 calm hours. A third or a quarter would pass the test below, but only moves the bar that liars stay under, and was not run with 9,000. None is kept.
- **Left.** Verified liars who stay a minority of their country, or come no faster than the network's churn, have the claims, dates and findings of honest newcomers. Only their times could tell them apart, and the rule has found that those fit.
- **Tests.** In `AlarmsTest`: `LiarsWhoTakeOverACountryAFewAtATimeRaiseOne` and `ACountryThatGrowsAsTheNetworkDoesRaisesNone`. `LiarsWhoArriveAFewAtATimeAndStayAMinorityRaiseOne` is expected to fail.
