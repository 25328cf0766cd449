# A follower kept an older verdict though it had checked a later one

Status: fixed

- **Found by** a model that read the client's code.
- **Cause.** A refresh that failed after its download, at the state or the diagnostics, left the last snapshot in force for up to six epochs.
- **Fix.** The follower withdraws it, and gives that failure as the cause.
- **Cost.** A full disk brings the refusal at the next verdict, and not at the expiry.
- **Tests.** `FollowerTest.DoesNotKeepAnOlderVerdictForWantOfTheDiagnosticsOfALaterOne`.
