# `status` passes on a node that has found its store damaged

Status: fixed

- **Found by** a model that flipped one bit of an old term's last seal. Every new client then got 500, while `status` passed and `driftway_troubles` was 0.
- **Cause.** Each reader of the store, such as a route, the history or a peer's request, caught the failure and only logged it.
- **Fix.** All of a node's reads pass through `WatchedStore`. A value that could not be read is a trouble until a later read of it succeeds. `Mending` fetches a damaged seal or decision from the peers, checks it against its committee, and replaces it. With only that, the first client still failed. So the node also reads its handovers at its start and daily.
- **Not mended.** Other values, and damage to SQLite's own pages, stay a trouble that names `--recover`. A write into broken pages could stop a node that still votes, and later states rest on earlier ones' bytes. Other damage that nobody reads is found only by `doctor`.
- **Test.** `test_a_rotten_handover_is_a_trouble_until_a_peer_has_mended_it` in `tests/faults/store_test.py`.
