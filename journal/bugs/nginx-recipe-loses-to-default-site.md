# The mirror recipes did not work as typed

Status: fixed

- **Found by** models that tested the clients. On a stock Debian nginx the default site answered 404 to every client, and nothing listened on IPv6. The static recipe served half-written files, and did not retry a 503.
- **Fix.** The server takes every request that names an address, on both families. The static recipe retries, and renames its files into place once it has all of them.
- **Tests.** `operator.proxy_test` runs the nginx recipe beside a default site. Nothing tests its IPv6 line, or the static recipe's renames.
