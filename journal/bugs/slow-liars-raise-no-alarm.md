# Liars who spread out, or arrive a few at a time, raise no alarm

Status: open

- **Found by** a model that measured the alarms. About a fifth of the lab's late attacks raise none.
- **Cause.** Each sign needs many relays in one place and epoch.
- **Tried.** The whole network as one more place, with joins summed over five epochs. Neither variant is kept. The runs are those of [the manual](../../docs/history.md#figures), with 2,000 relays.

  | Variant | Attacks found of 60, from seed 920000 | From 940000 | Alarms in six calm weeks |
  |---|---|---|---|
  | As it is | 48 | 47 | 9 |
  | Joins of 40 plus 8% of the network | 54 | Not run | 5,690 |
  | [The same, if the roster grew by as many](../history/whole-network.patch) | 48 | 49 | 9 |

  As many honest relays come and go in five hours of a rough world. The second variant found two more attacks in 120, and raised over twice the alarms for them all.
- **Tests.** `AlarmsTest.LiarsWhoTakeOverACountryAFewAtATimeRaiseOne` is expected to fail.
