# `watch` does not call a dead machine offline if its relays fail for different reasons

Status: fixed

- **Found by** a model that read the source, after the test that kills one of ten machines had failed once on overloaded cores. It is not known whether this was that failure's cause.
- **Cause.** A machine that dies within an epoch can have some relays `offline` and the rest `inconclusive`. None was verified, so the message went at once, with both reasons.
- **Fix.** Such a loss waits for one more verdict, as a partial loss does.
- **Test.** `WatcherTest.AMachineThatDiesMidwayIsToldAsOfflineThoughAllItsRelaysFailAtOnce`.
