# A `--consensus` file is believed without Tor's signatures

Status: open

- **Known** from the project's own records.
- **Harm.** An edited file is taken with status 0. The copy that one's own Tor has checked, which the manual names, is safe.
  - In `fetch` and the libraries, it can drop honest routers or change flags and weights, and so leave only verified colluders. It cannot bring in an unverified relay whose id is a fingerprint. For any other id it also chooses the fingerprint, so a torrc can allow any router.
  - In `directory`, it can move any relay to another address, unlist a tenth of them each hour, and list anyone who has sent a request.
- **Tried,** in [a patch](tors-signatures-are-not-checked.patch) of commit 1af4fa23, with its tests and manual. Over half of the authorities must have signed, each with a key that its identity has certified for that date. The nine identities of Tor 0.4.9.11 are in the program, and the certificates come from `cached-certs` beside the file. A private network names its authorities in a variable.
  It refused ten kinds of forged or unprovable file, and took both flavours as real authorities signed them in a private network.
- **Why it is not kept.**
  - It refuses files that the documented commands of the last release take: any private network's, and any copy without its certificates.
  - It builds nine outside authorities into the program, which needs an update once five have changed.
  - It fails closed for every Tor user, and could not be tried on one consensus of the public network.
- **No default avoids the first.** A private network's file and a forger's differ only in whose keys signed them, so the user must say whom to trust. A list beside the file would come from the forger too.
- **Next.** Run the patch on a public consensus, and then ship it with its upgrade step. `--onionoo` would still trust its server, since nobody signs that.
- **Tests.** `TorConsensus.ThatWasAlteredAfterItsSigningIsRefused` is expected to fail. `TorChoice.TakesARouterOnlyAtTheAddressThatWasTimed` bounds the harm.
