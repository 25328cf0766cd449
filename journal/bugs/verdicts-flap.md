# Too many honest relays lose their verdict for an epoch

Status: open
Known issue: 0.1 to 0.6% of honest relays lose their verdict in each epoch | Plain use, with churn | Arena.KeepsCalmVerdictsSteady

- **Known from the project's own records.** The target is 0.1%, and version 1 had 0.04 to 0.28. Version 2 had 1.5 and 2.1 times as many on two seeds.
- **Cause.** Relays on marginal lines, and congested hours. Which part of version 2 added to it was not found.
- **Tried.** Nothing new.
- **Tests.** `Arena.KeepsCalmVerdictsSteady`, and `driftway-lab longrun`.
