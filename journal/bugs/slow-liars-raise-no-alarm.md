# Verified liars who arrive a few at a time raise no alarm

Status: open

- **Found by** a model that measured the alarms. About a fifth of the lab's late attacks raised none.
- **Cause.** Each sign needed many relays in one place and epoch. [Liars whom the rule refuses](refused-liars-raise-no-alarm.md) now add up. Those whom it verifies look like a country that grows.
- **Tried.** The whole network as one more place, with joins summed over five epochs. Neither variant is kept. The runs are those of [the manual](../../docs/history.md#figures), with 2,000 relays, before `doubted` was a sign.

  | Variant | Attacks found of 60, from seed 920000 | From 940000 | Alarms in six calm weeks |
  |---|---|---|---|
  | Neither | 48 | 47 | 9 |
  | Joins of 40 plus 8% of the network | 54 | Not run | 5,690 |
  | [The same, if the roster grew by as many](../history/whole-network.patch) | 48 | 49 | 9 |

  As many honest relays come and go in five hours of a rough world.
- **What is left.** Alarms read the same claims and times as the rule. So a sign that told these liars from honest newcomers would be a better rule, and belongs there. One that only counts joins misses whoever comes as slowly as honest relays do.
- **Tests.** `AlarmsTest.LiarsWhoTakeOverACountryAFewAtATimeRaiseOne` is expected to fail.
