# A node that started in the last three minutes signed no report, and did not say so

Status: fixed

- **Found** by a model that read release 0.5.0.
- **Cause.** Reports are due 150 s before an hourly close, and probing begins 30 s after a start. With no window left, the node only answers its partners.
- **Fix.** It now logs that. Signing nothing is right: a report of "not asked" would count as attendance, and its partners still time the relay. It still sends its pledge, and reports in the next epoch.
- **Test.** `Clocks.ANodeThatStartsTooLateToProbeSaysSoAndReportsInTheNextEpoch`.
