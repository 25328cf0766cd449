# Any peer could end a node that had a damaged old block

Status: fixed

- **Found by** a model that read the code.
- **Cause.** Every failure to read the store stopped the node, even in answer to a request.
- **Fix.** The node warns, tells the peer to ask elsewhere, and charges it for the read. It still stops if its own work needs a damaged value, or if a write fails.
- **Tests.** `FaultyPeer.ADamagedOldBlockIsRefusedToThePeerThatAsks`. `Ration.AHeldRequestThatThrows…` had asked for the stop, and now asks for it only when memory runs out.
