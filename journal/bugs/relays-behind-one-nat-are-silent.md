# Relays behind one NAT reported no answer of each other

Status: fixed

- **Found by** a model that tested the verdict: four such relays got their whole town `contested`.
- **Cause.** A node probes its own relays at their public addresses, and many NATs do not loop such packets back.
- **Fix.** A silent partner whose key the node itself runs is reported with the least time, as a NAT that loops back would give. It goes by keys, since a liar can list any address. A relay that is cut off still reports "not asked".
- **Tests.** `Nat.DoesNotMakeRelaysOfOneNodeSilentToEachOther`.
