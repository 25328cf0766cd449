# A webhook's message that took over `--timeout` to send was never delivered

Status: fixed

- **Found by** a model, by reading. All later messages waited behind it.
- **Cause.** Only bytes that came in counted as progress, and the whole POST had one `--timeout`.
- **Fix.** Bytes that go out count too, down to 2,000 a second.
- **Test.** `Post.GoesOnBeyondItsPatienceWhileTheBodyMoves`
