# A `--consensus` file is believed without Tor's signatures

Status: open

- **Known** from the project's own records.
- **Harm.** A forged one cannot make a client take a relay that is unverified, or at another address. It can drop relays and change their flags and weights, and so steer a client to verified colluders. At a maintainer it can move or unlist relays, and list any that has sent a request.
- **Why a check would not remove the trust.** Signatures mean something only against a list of authorities, which neither the file nor the log can supply. It would come from the user's own Tor, which has already checked the file that the manual names. Whoever can replace that file can replace the list beside it.
- **Not built.** A list in the program, with a second file of certificates. That would protect only those who download a consensus of the public Tor network by other means, and would refuse every other network's.
- **Tests.** `TorConsensus.ThatWasAlteredAfterItsSigningIsRefused` is expected to fail. `TorChoice.TakesARouterOnlyAtTheAddressThatWasTimed` bounds the harm.
