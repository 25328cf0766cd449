# A line of over 14 ms is never verified

Status: limit

- **Known from the project's own records.** Where 15% of the relays are slow homes, about 95% are verified.
- **Cause.** Its times are those of a far host.
- **Tried.** Taking the line off before judging made half of the cases unsafe.
- **Tests.** `TwoWorlds.ASlowLineOrAFarHost` shows the two worlds.
