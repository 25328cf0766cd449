# A country that was doubted from the first verdict on raised no alarm

Status: fixed

- **Found by** a model, by reading.
- **Cause.** The first verdict has nothing to be compared with, and the second took the sign for raised.
- **Fix.** The second raises it.
- **Test.** `Alarms.ACountryThatIsDoubtedFromTheLaunchOnRaisesOne`
