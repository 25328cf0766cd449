# `--proxy` at Tor's `HTTPTunnelPort` failed every mirror

Status: fixed

- **Found by** a model on a private Tor network. That port takes only CONNECT, and hangs up on the plain requests that libcurl sends for `http` URLs. The messages blamed the mirrors.
- **Fix.** A request that an HTTP proxy turns away is made again through a tunnel. A failure through a proxy names that proxy, and the variable that chose it.
- **Test.** `faults.egress.every_command_dials_only_the_proxy_however_that_was_named`.
