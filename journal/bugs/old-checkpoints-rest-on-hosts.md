# Renewing an old checkpoint needs one honest party in reach

Status: limit

- **Found by** a model that listed what the manual warned of.
- **Cause.** Whoever has an old committee's keys can sign a whole second history. A client that holds only that committee has the same inputs in both worlds, so no check can tell them apart: it needs somebody's word. Nor can it tell who runs a host.
- **Tried.** [Names in one domain](subdomains-vouch-as-three-hosts.md) now count once, and [the old file's mirrors](three-hosts-can-forge-a-renewal.md) are asked too. So a forger needs a quorum's old keys, all the hosts that the user picks, and every honest mirror of those to be gone or cut off.
- **Test.** `ForgedRenewalTest.PassesIfNoHonestPartyCanBeReached`. A forged `--consensus` file is [an open bug of its own](tors-signatures-are-not-checked.md).
