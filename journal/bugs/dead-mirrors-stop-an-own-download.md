# With the caller's own downloads, five dead mirrors kept a client from the sixth

Status: fixed

- **Found by** a model that checked clients' records. It came with [the refresh's deadline](busy-sources-hold-a-client-for-minutes.md).
- **Cause.** The caller's function does not say why it failed, so each failure might be a 404 or a 503. The client asked each dead mirror for four files, and the deadline allows twelve waits.
- **Fix.** Once failures of over 5 s have taken 30 s in all, each that is nearly the slowest counts as silence, and that mirror is asked for nothing else.
- **Tried.** At first every failure of over 5 s counted so. Another model showed that a slow circuit then never got a `held` verdict.
- **Cost.** Ten dead mirrors still use up a refresh, since such a function makes one download at a time.
- **Tests.** The two of `RefreshTest.WithTheCallersOwnDownloads…`.
