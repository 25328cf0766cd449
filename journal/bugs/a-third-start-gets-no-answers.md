# A node that started a third time within an epoch could get no answers

Status: fixed

- **Found** by a model that read release 0.5.0.
- **How it would show.** A node with both address families on a jittery line asks a partner up to 88 times in each run. In its third run of an epoch it would report "no answer" for partners that are up.
- **Cause.** A partner got 128 answers an epoch, however long that was.
- **Fix.** It earns one more every 10 s, up to 512 in all. That also covers the questions that somebody replays to an answerer which has restarted, and so forgotten their nonces. Their answers go to the true partner, who drops them.
- **Cost.** A hostile partner can get 25 KB of answers an epoch in place of 6, and have 2 KB of nonces kept.
- **Test.** `Partners.APartnerThatHasUsedUpItsAllowanceIsAnsweredAgainLaterInTheEpoch`.
