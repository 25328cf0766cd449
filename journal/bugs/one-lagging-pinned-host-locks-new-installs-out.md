# One pinned host that lagged locked every new install out

Status: fixed

- **Found by** a model that tested real nodes. One of three pinned hosts was a term behind, and each renewal ended with `CHECKPOINT_TOO_OLD`. A hostile host needed no key for that, only yesterday's files.
- **Cause.** Renewal compared only the hosts' last committees, so an earlier one of the same history passed for a rival.
- **Fix.** All answers must be parts of one history, and the client takes the latest committee that over half have reached. [The reasons](../lagging-pinned-hosts.md) say why a forger gains nothing. A host whose node has not caught up is asked for its held files at once, and not after a minute.
- **Cost.** If a host differs, the client may begin with the current committee where it would have kept the one before. `checkpoint --node` still needs all its nodes to agree.
- **Tests.** `PinnedHostsTest` in `tests/client/pinned_hosts_test.cc`, with the hosts in every order.
