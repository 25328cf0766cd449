# Under rule version 1 the page showed a proof and a margin that no witness gave

Status: fixed

- **Found by** a model that tested the clients. It did so for 13 of 1,242 verified relays.
- **Cause.** Only the sentences asked whether a witness stood behind those fields. The page read them as they were.
- **Fix.** The explanation has `has_proof`, which both use. A sentence that denied a proof at the lowest bar now says "firmly".
- **Cost.** None.
- **Tests.** The page's `evidence` test, and `AccountWords.ALoneFounderIsNotSaidToBeProved`.
