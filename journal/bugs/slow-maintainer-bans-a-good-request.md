# One run under a slow clock banned a good request

Status: fixed

- **Found by** a model that tested the operator's tools. It came with the record of misdated requests.
- **Cause.** A date was held against the maintainer's clock alone.
- **Fix.** A request is recorded only if it is ahead of Tor's list too.
- **Left.** With a slow clock and a list of over an hour ago, nothing shows whose clock is wrong. The request is named at every run, and the manual says how to clear it.
- **Test.** `faults.directory_feed.a_run_under_a_slow_clock_bans_no_request`.
