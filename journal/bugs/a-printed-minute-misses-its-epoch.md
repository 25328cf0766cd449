# A time as the page prints it left out its own epoch

Status: fixed

- **Found by** a model, by reading.
- **Cause.** As the end of a period, a time without seconds took in only the minute's first second.
- **Fix.** It is the whole minute.
- **Test.** `HistoryRoutes.ATimeWithoutSecondsIsItsWholeMinute`
