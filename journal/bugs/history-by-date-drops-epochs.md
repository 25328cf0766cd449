# After wrong clocks, a period by date left out sound epochs

Status: fixed

- **Found by** a model that tested real nodes. Two empty epochs were dated a day early, and `--from` then lacked the six complete ones before them. Also, `--from 20270109` was taken for an epoch, and gave an empty list.
- **Cause.** The search was binary, and sealed dates can go back.
- **Fix.** An empty epoch counts as closed between the verdicts around it, and a period runs from the first epoch that fits to the last. Lists of epochs and alarms leave out those in it whose own dates do not fit. A number that can only be a date or a Unix time is refused.
- **Tests.** `HistoryRoutes.EpochsThatWrongClocksHaveDatedHideNoOthers` and `ADateWithoutDashesOrAUnixTimeIsNotTakenForAnEpoch`
