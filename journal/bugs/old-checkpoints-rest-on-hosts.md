# Renewing an old checkpoint needs one honest party in reach, and `--consensus` trusts its file

Status: limit

- **Found by** a model that listed what the manual warned of.
- **Cause.** Whoever has an old committee's keys can sign a whole second history. A client that holds only that committee has the same inputs in both worlds, so no check can tell them apart: it needs somebody's word. Nor can it tell who runs a host.
- **Tried.** [Names in one domain](subdomains-vouch-as-three-hosts.md) now count once, and [the old file's mirrors](three-hosts-can-forge-a-renewal.md) are asked too. So a forger needs a quorum's old keys, all the hosts that the user picks, and every honest mirror of those to be gone or cut off. Tor's signatures were left unchecked, because they would add Tor's authorities to those whom a client trusts. A forged consensus can only remove a relay whose id is its fingerprint. For other ids it can name a false router, but whoever can write Tor's own copy already chooses that Tor's paths.
- **Tests.** `ForgedRenewalTest.PassesIfNoHonestPartyCanBeReached` and `TorChoice.TakesARouterOnlyAtTheAddressThatWasTimed`.
