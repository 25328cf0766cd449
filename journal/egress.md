# One place chooses how a request leaves

**The problem.** Each caller passed a proxy string or left it out, and libcurl read the environment by its own rules when it was empty. One caller used no HTTP at all.
Traces showed [direct connections while a proxy was set](bugs/export-goes-around-the-proxy.md).

**The design.** `Egress` is made from the options, the environment and all the addresses that the user gave. `HttpTransfer` has no constructor without one, and always gives libcurl both the proxy and the exempt hosts, so libcurl never reads the environment.
A setting for the whole process would have needed fewer edits, but a program may run two followers with different proxies.

| Question | Options | Chosen, and why |
|---|---|---|
| An epoch that the node has dropped | Refuse behind a proxy. Tunnel the peer protocol. Ask the keepers' mirrors. | Mirrors. They already serve every file, and it deletes a second driver of the peer protocol. A keeper without a mirror can no longer be asked, but an epoch has at least 30 keepers. |
| HTTP proxies | Always CONNECT. Never. Plain first. | Plain first, and CONNECT if the proxy hangs up or answers 405 or 501. Tor takes only CONNECT, and Squid's usual settings allow it only to port 443. The other order cannot tell Squid's 403 from an exit's. |
| Which variables count | libcurl's four. Any that ends in `_proxy`. A list. | A list of schemes, in any case. Names such as `TRUST_PROXY` are no proxies. `HTTP_PROXY` is ignored under CGI, where a request's header sets it. |
| Tests of peer ports | Through the proxy. Refuse. | Refuse. A proxy that fails would make a running network look dead to `relaunch`. |

**What it does not cover.** A node links and probes directly, since it measures its own place. `no_proxy` is matched by libcurl, so for peer ports only `*` counts.
