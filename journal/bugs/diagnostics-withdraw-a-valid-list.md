# With `--diagnostics`, a failed refresh withdrew a valid list

Status: fixed

- **Found by** a model. The line dropped after the table had come, and before the full verdict.
- **Cause.** The follower rightly dropped the older verdict, and had none with diagnostics to put in its place.
- **Fix.** It shows the new table without them, tells of the failure, and soon tries again.
- **Test.** `FollowerTest.DoesNotKeepAnOlderVerdictForWantOfTheDiagnosticsOfALaterOne`, which used to expect no verdict at all.
