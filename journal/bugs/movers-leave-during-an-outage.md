# Movers stay verified if they leave while their town is down

Status: open

- **Found by a model.** They keep their times abroad, and are refused only when the honest return.
- **Cause.** Honest survivors of an outage give the same reports.
- **Tried.** Asking proof of every town in an outage cost calm wild worlds 1.8 points, and took `blackout` only from 1.23% accepted to 1.11.
- **Test.** `TwoWorlds.TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage`
