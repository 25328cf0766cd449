# A redirect could take a proxied name to the local resolver

Status: fixed

- **Found by** a model that read [the mend for SOCKS proxies](socks-proxy-leaks-names.md).
- **Cause.** Only the first hop's proxy variable was looked at. After a redirect from `http` to `https`, libcurl took `https_proxy=socks5://…` as it is written, or no proxy at all, and resolved the name itself.
- **Fix.** A redirect into such a proxy is not followed. An `.onion` name is refused wherever the second hop has no proxy.
- **Cost.** Such a user must write `socks5h`, or give the `https` URL.
- **Tests.** `faults.proxies.no_redirect_takes_such_a_name_to_the_resolver`.
