# A `--consensus` file was believed without Tor's signatures

Status: fixed

- **Known** from the project's own records, which first argued that a check would add nothing.
- **How it showed.** An edited file was taken with status 0.
  - In `fetch` and the libraries, it could drop honest routers or change flags and weights, and so leave only verified colluders. For a relay whose id is no fingerprint it also chose the fingerprint, so a torrc could allow any router in the world.
  - In `directory`, it could move any relay to another address, unlist a tenth of them each hour, and list anyone who had sent a request.
- **Cause.** The reader only looked whether a signature was there. That is enough for the file of one's own Tor, but nothing kept a user from giving one that came over plain HTTP.
- **Fix.** Both readers go through one check, with OpenSSL: over half of the authorities must have signed, each with a key that its identity has certified for the consensus's date. The reader itself marks what the signatures cover, so no text can be read and yet unsigned.
  The identities are in the program. The certificates come from `cached-certs` beside the file, so the documented commands are unchanged.
- **Options that lost.** A list of authorities beside the file would come from whoever forged the file. An option would have to be repeated in two commands and two libraries, so a private network names its authorities in a variable.
- **Cost.** A copy needs `cached-certs` too, and cannot come through a pipe. A copy whose spaces were changed is refused, though other line ends are not. Once five of the nine identities have changed, the program needs an update or the variable.
- **Not covered.** A genuine consensus can be replayed for as long as Tor itself would use it. Onionoo signs nothing, so `--onionoo` trusts its server. No consensus of the public network was at hand: the identities are those in Tor 0.4.9.11, and the check ran on what that Tor signs in a private network.
- **Tests.** `faults.choice.a_consensus_is_believed_only_as_most_authorities_signed_it`, `follow_takes_a_consensus_once_its_certificates_have_come` and `faults.directory_feed.a_forged_consensus_moves_no_relay`. `faults.tor.each_hop_keeps_to_its_list_and_a_refusal_carries_nothing` reads both flavours as real authorities signed them.
