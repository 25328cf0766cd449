# `checkpoint` trusts three .onion names that it reached by DNS and plain HTTP

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. One plain server posed as all three.
- **Cause.** The name counted as authenticated whatever resolved it.
- **Fix.** It counts only with a `socks5h` or `socks4a` `--proxy`.
- **Cost.** Whoever gave Tor's address in `all_proxy` must give it as `--proxy`. The command cannot tell that the proxy is Tor.
- **Tests.** `RenewalTest.AnOnionNameProvesNothingUnlessTheProxyResolvesIt`. That fails on b1e7676, and the script that found it now passes.
