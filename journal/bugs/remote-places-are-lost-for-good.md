# A remote place is lost with its last witness

Status: limit

- **Known from the project's own records.** With churn, the countries served fell to 83 to 95% in 500 epochs.
- **Cause.** Its first newcomer gives the times of a liar.
- **Tried.** Refounding, heirs and a lone founder's voice each admitted hundreds of liars.
- **Tests.** `TwoWorlds.TheFirstNewcomerOfARemotePlace` shows the two worlds.
