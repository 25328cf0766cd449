# With the caller's own downloads, five dead mirrors kept a client from the sixth

Status: fixed

- **Found by** a model that checked clients' records. It came with [the refresh's deadline](busy-sources-hold-a-client-for-minutes.md).
- **Cause.** The caller's function does not say why it failed, so each failure might be a 404 or a 503. The client asked each dead mirror for four files, and the deadline allows twelve waits.
- **Fix.** A failure that took a quarter of the timeout counts as silence, and that mirror is asked for nothing else.
- **Cost.** A mirror whose refusal takes over 5 s is not asked for its `held` files. Twelve dead mirrors still use up a refresh, since such a function makes one download at a time.
- **Tests.** `RefreshTest.WithTheCallersOwnDownloadsASilentSourceCostsOneWait`.
