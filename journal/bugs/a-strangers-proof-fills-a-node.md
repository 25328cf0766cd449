# A stranger's proof of a restart, holdings or offers took tens of megabytes

Status: fixed

- **Found by** a model that went through every message of the peers. In tests with seven relays, a node took 33 MB of a made-up proof from a stranger, and kept 6 MB of eight strangers' holdings.
- **Cause.** The bound on a proof was the sum of the largest roster's endorsements and the largest list of former relays, and the bytes were copied again for the check. Holdings were kept at any length. The cap on requests was tested for equality, and a short list could step past it.
- **Fix.** Beyond 10.6 MB a proof needs a true seal, which names the size of the state that bounds the rest. Holdings are cut off at the node's own epoch. A message must decode within 4 MB more than its bytes.
- **Tests.** `ProofPages.ATrueSealBuysRoomForItsStateAndNoMore`, and in `FaultyPeer`: `AStrangersProofOfARestartIsCutOff…`, `HoldingsAreKeptOnlyAsFarAsTheLogGoes`, `RequestsForOfferedItemsStayBounded` and `AMessageThatDecodesToFarMore…`.
