# `--hop middle` did not restrict onion circuits

Status: fixed

- **Found by** a model that tested the clients. On a private Tor network, 52 of 60 streams to an onion service had a second hop that was not listed.
- **Cause.** The fragment had only `MiddleNodes`. Tor takes that hop from its vanguards, which it draws from all routers.
- **Fix.** The fragment also sets `HSLayer2Nodes`, and clears `HSLayer3Nodes`. It names four vanguards from the list, by lots that last up to 12 days. The lots follow from a secret that the fragment carries from run to run, through refusals too.
- **Tried.** The whole list as `HSLayer2Nodes` also keeps to the list. But any listed relay then soon sits next to the guard, which is what vanguards prevent. `VanguardsLiteEnabled 0` has the same fault.
- **Cost.** A user's own `HSLayer2Nodes` and `HSLayer3Nodes` are cancelled. A list that has only addresses serves whole as the second layer, since an address may have no router, and that hides a guard less well.
- **Tests.** `faults.tor.each_hop_keeps_to_its_list_and_a_refusal_carries_nothing` runs real Tors for each hop, as clients and as services. Also `TorChoice.KeepsFourVanguardsForDaysWhileTheListChanges` and `faults.choice.a_torrc_keeps_its_own_vanguards_through_a_refusal`.
