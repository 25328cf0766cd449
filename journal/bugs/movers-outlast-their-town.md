# Refused movers were verified a day later, if they switched off for a while

Status: fixed

- **Found by a model.** 30 left San Jose, and were off for ten epochs. From epoch 28 they were verified, and the 20 honest were not.
- **Cause.** Epochs offline do not count toward dismissal. So only the honest became founders again, and could not dissent from seats.
- **Fix.** A town's seats start afresh together, and a rift with a lapsed seat is still news.
- **Cost.** Movers who keep switching off can put that fresh start off.
- **Test.** `Movers.WhoHideOfflineDoNotOutlastTheSeatsOfTheHonest`
