# Hundreds of refused liars raised no alarm, if they spread out or came slowly

Status: fixed

- **Found by** a model that measured the alarms.
- **Cause.** No sign read the findings of relays that stay online. In most of the attacks that raised no alarm, the rule had refused 150 to 300 more of 2,000 relays than an hour before.
- **Fix.** The sign `doubted` counts relays that answer but are not verified. In one country it goes by their share, so no pace is too slow. In the whole network it goes by their rise, and its 5% is what the promise lets the rule fail.
- **Options that lost,** on seeds from 950000 and 951000. Summed over the network, `shifted` reached 11 to 17 relays in several missed attacks, and 24 with no attacker. `beats-light` and `rejected` did not move.
- **Result.** The first form also fired for one large country's bad hour, and was narrowed on these same seeds. An attack counts if an alarm lists mostly colluders.

| | Attacks found of 60, from seed 920000 | `doubted` in six calm weeks of 2,000 relays | In calm weeks of 600 |
|---|---|---|---|
| Without the sign | 49 | | |
| Its first form | 59 | 9 | 5 in 6 |
| The network's rise leaves out the country that rose most (the rule had changed too) | 57 | 12 | 6 in 8 |
| And a country counts only relays that five epochs have not verified. This is kept. | 56 | 2 | 0 in 8 |

- **Cost.** Those two alarms. A rise in the whole network raises one in each of several countries. A sudden takeover can raise a second alarm four hours after its first. These figures move with the rule.
- **Tests.** In `AlarmsTest`: `RefusedLiarsWhoArriveAFewAtATimeRaiseOneOnceTheyAreMostOfTheirCountry` and `RefusedLiarsWhoSpreadOverManyCountriesAndHoursRaiseThemOnce`. [Verified liars](slow-liars-raise-no-alarm.md) are left.
