# Renewing an old checkpoint trusts three hosts, and `--consensus` trusts its file

Status: limit

- **Found by** a model that listed what the manual warned of.
- **Cause.** Whoever has an old committee's keys can sign a whole second history. A client that holds only that committee has the same inputs in both worlds, so no check can tell them apart: it needs somebody's word. Nor can it tell who runs a host.
- **Tried.** [Names in one domain](subdomains-vouch-as-three-hosts.md) now count once. The user picks the hosts, so colluders get no share by their numbers, and one honest host or one's own node is enough. Tor's signatures were left unchecked, because they would add Tor's authorities to those whom a client trusts. A forged consensus can only remove a relay whose id is its fingerprint. For other ids it can name a false router, but whoever can write Tor's own copy already chooses that Tor's paths.
- **Tests.** `RenewalTest.OrOfThreeAuthenticatedHosts` and `TorChoice.TakesARouterOnlyAtTheAddressThatWasTimed`.
