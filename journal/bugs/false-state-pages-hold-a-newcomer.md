# False pages of a state held a new node for 20 s for each liar

Status: fixed

- **Found by** a model. No release had it: 0.3.0 gave each peer 2 s.
- **Cause.** So that thin lines get through, each page earned its sender more time, up to twice a likely state. Only the whole state could be checked, so false pages earned as much, and each liar began anew.
- **Mended.** A state of version 3 is [hashed through an index](../version-3.md#hash-trees). The first false page ends its sender's turn, and the next peer goes on from the last true one.
  For a state of the old form, all peers now share one allowance of time. So liars together cost about 20 s once, and then 2 s each.
- **What remains by design.** A peer can send true pages as slowly as 0.5 Mbit/s. The node cannot tell that from a thin line of its own.
- **Tests.** `StateDownload.ALiarHoldsItForOneRequest` and `StateDownload.OnlyTheFirstLiarGainsTimeByFalsePagesOfAnOldState`.
