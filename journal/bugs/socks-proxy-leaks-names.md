# `socks5://` sent mirrors' names, even `.onion` ones, to the resolver

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** libcurl resolves names itself for `socks5`, `socks4` and `socks`, also when they come from the environment. With no proxy it looks up `.onion` names too.
- **Fix.** Every SOCKS proxy is used in the form that resolves names. An `.onion` name ignores `no_proxy`, and is refused if there is no proxy.
- **Cost.** A proxy that speaks only SOCKS4, and not 4a, can be given only addresses. An onion mirror can no longer be reached by a transparent proxy alone.
- **Tests.** `faults.proxies.no_proxied_name_and_no_onion_reaches_the_resolver`.
