# A webhook's message that took over `--timeout` to send was never delivered

Status: fixed

- **Found by** a model, by reading. All later messages waited behind it.
- **Cause.** Only bytes that came in counted as progress, and the whole POST had one `--timeout`.
- **Fix.** It waits for as long as the body would take at 2,000 bytes a second. To count only its progress was not enough, since a local proxy takes it all at once.
- **Test.** `Post.WaitsForASlowLineToCarryTheBody`
