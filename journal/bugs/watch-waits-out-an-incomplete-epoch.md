# `watch` held a loss back through an incomplete epoch

Status: fixed

- **Found by** a model, by reading. The manual promises a message within about two and a quarter hours, and this took over three.
- **Cause.** A change in part of a machine waits for the next verdict, and an incomplete epoch has none.
- **Fix.** It is told at the first look once that verdict is five minutes overdue.
- **Test.** `WatcherTest.NoChangeWaitsOutAnIncompleteEpoch`. No real network was run, since it takes epochs of minutes.
