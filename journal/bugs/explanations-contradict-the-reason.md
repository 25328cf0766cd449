# An explanation could contradict its verdict, and a score its status

Status: fixed

- **Found by a model,** on the page. A relay that was `too-few-witnesses` was told that it had answered too slowly. And a `score` of 0.50 could be verified or not.
- **Cause.** The words counted witnesses whom the fitted part did not believe. The reason counted believed ones who were too far off to prove anything. The score was rounded toward a half, and stayed high for `other-country`.
- **Fix.** The words follow the reason, under version 5 too. In version 6 `inconclusive` needs a believed witness who could have proved the claim, and a score is over a half just if the claim is verified.
- **Tests.** `ProvingTest.ASlowRelayWithNoBelievedWitnessIsToldThatAndNotToBeQuicker` and `Score.IsOverAHalfJustIfTheClaimIsVerified`.
