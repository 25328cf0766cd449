# Hundreds of refused liars raised no alarm, if they spread out or came slowly

Status: fixed

- **Found by** a model that measured the alarms.
- **Cause.** No sign read the findings of relays that stay online. In most of the attacks that raised no alarm, the rule had refused 150 to 300 more of 2,000 relays than an hour before.
- **Fix.** The sign `doubted` counts relays that answer but are not verified. In one country it goes by their share, so no pace is too slow. In the whole network it goes by their rise, and its 5% is what the promise lets the rule fail.
- **Options that lost,** on seeds from 950000 and 951000. Summed over the network, `shifted` reached 11 to 17 relays in several missed attacks, and 24 with no attacker. `beats-light` and `rejected` did not move.
- **Result.** Of 60 late attacks from seed 920000, 59 raise an alarm that lists mostly colluders, where the other signs find 49.
- **Cost.** Nine more alarms in six calm weeks of 2,000 relays, beside ten. In each, the rule had failed honest relays in bulk. A rise in the whole network raises one in each of several countries. These figures move with the rule.
- **Tests.** In `AlarmsTest`: `RefusedLiarsWhoArriveAFewAtATimeRaiseOneOnceTheyAreMostOfTheirCountry` and `RefusedLiarsWhoSpreadOverManyCountriesAndHoursRaiseThemOnce`. [Verified liars](slow-liars-raise-no-alarm.md) are left.
