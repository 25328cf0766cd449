# A `--consensus` file was believed without Tor's signatures

Status: open

- **Known** from the project's own records.
- **Harm.** An edited file was taken with status 0. In `fetch` it could drop honest routers or change flags and weights. In `directory` it could move any relay, and unlist a tenth of them each hour.
- **Fix.** Over half of the authorities must have signed, each with a key that its identity has certified, and that has certified the identity in turn, as dir-spec asks. The certificate must last to the consensus's end: the first patch looked at its start, which the holder of a stolen old key could have put in the past.
  The nine identities are those in Debian's Tor 0.4.9.11.
- **Private networks.** Their files and a forger's differ only in whose keys signed them. To refuse all of them until the user names the authorities is simplest, but breaks every trial network. So a consensus with no public address is checked only if the user names them, and otherwise taken with a note.
  At first it was checked against its own `cached-certs`, unless it was only printed. That caught an edit, but not a forger who brought both files, and took two exceptions.
  A forger gains nothing by that on the Internet. `fetch` takes a router only at an address that was timed, and `directory` refuses such a file once any relay has a public address.
- **Left.** It has read both flavours as real authorities signed them in a private network, but no consensus of the public one. The program needs an update, or the variable, once five authorities have changed. Nobody signs an Onionoo document.
- **Tests.** `faults.choice.a_consensus_is_believed_only_as_most_authorities_signed_it`, `faults.directory_feed.a_forged_consensus_moves_no_relay`, `faults.directory_feed.only_a_consensus_with_no_public_address_goes_unchecked`, `DraftFromTor.TakesAPrivateNetworksWordForNoRelayOnTheInternet`.

## Open again

`directory --onionoo` still believes an edited document, and moves a relay by it. `faults.directory_feed.a_forged_onionoo_document_moves_no_relay` is the expected failure. The only mend is to drop that source, which maintainers without a Tor use.
The check of a consensus has still never met one of the public network, since none was at hand. If it is wrong there, it refuses the file.
