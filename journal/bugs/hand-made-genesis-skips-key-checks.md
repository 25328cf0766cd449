# A hand-made genesis skipped the check of founders' keys

Status: fixed

- **Found by** a model that reviewed the design, by reading. `genesis` checks each request, but a node took any Ed25519 key from a file that was made otherwise. The aggregate seal assumes keys of prime order.
- **Fix.** A node refuses such a file at its start, and names the founder.
- **Not covered.** The genesis does not hold the founders' proofs of possession. Those are checked by making it again from the published requests, which gives the same bytes.
- **Test.** `RealNode.RefusesAGenesisWithAKeyOfSmallOrder`.
