# A proof from version 5 never aged under version 6

Status: fixed

- **Found by a model.** After four epochs of version 5 and 30 incomplete ones of version 6, a relay that nobody proved was verified for five more. So was one in a network that was launched anew from a month-old export.
- **Cause.** Version 5 does not record when it last judged a relay, and version 6 let such a standing keep its proof.
- **Fix.** No proof is inherited. Witnesses and anchors are, so the first complete epoch proves most relays again.
- **Cost.** A relay that stood on an earlier proof is unverified from the switch until its next one.
- **Test.** `Proof.OfUnknownAgeDoesNotOutlastTheSwitch`.
