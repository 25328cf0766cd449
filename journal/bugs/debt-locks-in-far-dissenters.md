# Four far founders kept a town refused after one cable fault

Status: fixed

- **Found by** a model that tested the mend for [slow routes abroad](slow-uplink-dismisses-a-towns-dissent.md), which caused it. No release had this. Reykjavik stayed `contested` for a day, or for good if the four did not answer Europe.
- **Cause.** No dissenter was discounted against a side in debt, and a refused side never leaves debt.
- **Fix.** That holds only for a dissenter in credit, or with dissent on record. Dissent goes on record only once the relay has been punctual or in credit, which far founders never are.
- **Cost.** A town whose routes abroad have always been that slow leaves no dissent on record for an outage either. Liars who lag less, as from New York, still [get the town refused](scattered-liars-get-more-honest-refused.md) until they are dismissed.
- **Tests.** `Dissent.OfFarLiarsDoesNotKeepATownRefusedAfterACableFault`. `Dissent.AgainstTheRefusedOutlastsACableFault` now lasts six epochs.
