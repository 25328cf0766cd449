# The libraries disagreed on which variables name a proxy

Status: fixed

- **Found by** a model. `RSYNC_PROXY` failed every refresh of the static library, even on loopback or with `no_proxy=*`. All the others went around `socks5h_proxy`. In Node, one onion among the mirrors ended a whole refresh. The crate asked its other sources directly though one was an onion.
- **Cause.** Four transports each had a list of their own.
- **Fix.** One function decides, and the core offers it as `driftway_check_direct`.
- **Test.** `StepsTest.SaysWhatMayGoDirectly`, and the proxies of the table in `tests/packages/interfaces_test.py`.
