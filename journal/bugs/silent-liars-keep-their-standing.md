# A lying witness that answers only its friends is never dismissed

Status: open
Known issue: A lying witness keeps its standing, though unverified | It answers only its friends | Limits.AWitnessThatAnswersOnlyItsFriend

- **Known from the project's own records.** It was still a witness after 30 epochs.
- **Cause.** It is `offline`, which costs nothing, as for a region that is cut off.
- **Tried.** Nothing new. It is not verified and has no voice meanwhile, and an outage [does not let it in](an-outage-opens-a-town.md). Dismissal for silence would lose remote countries for good.
- **Tests.** `Limits.AWitnessThatAnswersOnlyItsFriend`.
