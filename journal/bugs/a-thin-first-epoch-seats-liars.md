# Lying founders get seats if the honest are missing from the first epoch

Status: open
Known issue: Far liars are verified, and can stay so | They are trusted founders, and a quarter or more of the honest die in the first epoch | Launch.ThatLosesTwoFifthsInItsFirstEpochAdmitsNoLiars

- **Found by** a model, on [real processes](../large-losses.md). With 40% lost, 29% of false claims were accepted and 65% of the honest verified, also after all had returned.
- **Cause.** One verified epoch gives a founder its seat. The honest who come back have none, and so cannot dissent.
- **Not tried.** Giving no seat in a town that is in an outage.
- **Tests.** `Launch.ThatLosesTwoFifthsInItsFirstEpochAdmitsNoLiars`.
