# A client that ended its own side got no slow answer

Status: fixed

- **Found by** a model that tested [the notice of hang-ups](parallel-questions-judge-again-and-again.md), before its release. `nc -N` got no byte of a preview.
- **Cause.** The end of a client's stream was taken for its leaving.
- **Fix.** The server then sends `HTTP/`, with which every response begins. Only a client that has gone answers that with a reset.
- **Tests.** `HttpServerTest.AnswersAWaitingClientThatHasOnlyEndedItsOwnSide`
