# Too many honest relays lose their verdict for an epoch

Status: open
Known issue: Over 0.1% of honest relays lose their verdict in each epoch | Plain use | Arena.KeepsCalmVerdictsSteady

- **Known from the project's own records.** The target is 0.1%, and version 1 had 0.04 to 0.28. Version 2 had 1.5 and 2.1 times as many on two seeds.
- **Cause.** In the 30th calm epoch, half are members of split sides, whose veto comes and goes with the draw. That is new in version 2. The rest are marginal lines, congested hours and disputes.
- **Tried.** Asking for three times the witnesses before a veto took flapping in the fourth epoch from 0.42% to 0.37, and `escorted` from 16.6% accepted to 17.8. Sparing members with no slow pair of their own gave 0.41 and 18.5. Halving the veto's bar for relays in credit left `calm` at 0.4, on seeds 100 to 107. Forgiving a steady relay one veto took `longrun` from 0.24% to 0.23, over 60 epochs of seeds 100 to 103, since most who flap are never steady.
  A higher bar for a vetoed relay's return took the worst of those from 0.47 to 0.31, left another as it was, and verified 0.1 points fewer. None was kept, and none came near the target: marginal lines alone are half of it.
- **Tests.** `Arena.KeepsCalmVerdictsSteady`, and `driftway-lab longrun`.

## Under version 3

The above is about version 2, whose tests are gone.
It stays. About 0.35% of the honest lose their verdict in a calm hour, and over 1% in wild worlds. `Arena.KeepsCalmVerdictsSteady` shows it.

## Under version 4

In that test, 50 of 83 losses are relays whose every time gained 15 ms or more for an hour. That alone is 0.19%. A mover can give the same times, so the target cannot be met there without verifying a claim on its record alone. The other 33 are mostly smaller delays, for which we have no mend.
