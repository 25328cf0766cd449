# Colluders at the anchor's edge made a town's witnesses look congested

Status: fixed

- **Found by** a model that tested the mend for [the like](flood-makes-the-honest-congested.md). On real times, 280 colluders chained Veracruz to the anchor and answered Guatemala City 31 ms late. All 1,070 liars who claimed that town were verified, beside eight honest witnesses.
- **Cause.** A stray that is always 30 ms late was absent if any member of an anchor within 1,000 km had timed it. Colluders can be the only such members.
- **Fix.** Only the anchor's towns within 700 km of its middle count for that, as they do for proof.
- **Cost.** Congested strays far from that middle now dissent. With 14 or 30% of the relays congested by 40 ms, eight worlds of `flood` verified no fewer.
- **Test.** `Dodging.ByAnOutpostOfTheAnchorDoesNotMakeWitnessesLookCongested`.
