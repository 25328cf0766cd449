# Colluders, chance or delay could keep a cut-off node level without end

Status: fixed

- **Found by** a model, in the project's own records.
- **Cause.** Four weaknesses of one rule. Half of the seats suffice only if colluders have at most a sixth, which 15% exceed in about one committee of four. A sample of the roster errs. A peer's word has no date. And a seat that has signed the seal says "not sealed" until it hears the others.
- **Fix.** That word now holds for under a minute after the close. Then it takes signed answers to the node's own calls, from so many undecided seats that the rest are no quorum even with every colluder. See [latest.md](../latest.md#proof).
- **Cost.** Where 15% of the relays could fill f seats, as from 567 relays with 256 seats, that is a quorum. So there every stall answers `latest` with 503 after a minute, and clients take `held`. No rule can avoid it: the silent seats and f liars could be sealing epochs elsewhere.
- **Tests.** `CatchingUp.HalfOfTheSeatsVouchForNoLatestWhereColludersAmongThemCouldMakeTheRestAQuorum`, `MostOfTheRosterVouchesForNoLatestWithoutTheSeats` and `WordsThatTheNetworkHoldsUpVouchForNoLatest`. The simulator no longer excuses a sample.
