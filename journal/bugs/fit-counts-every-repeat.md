# `fit` counted every repeated row

Status: fixed

- **Found by** a model that tested the clients. With a row for each ping, the typical curve at 10 km went from 1.1 to 12.4 ms.
- **Cause.** Only `judge` took the least of repeats.
- **Fix.** So does `fit`, with the same notice.
- **Test.** `Study.Commands`.
