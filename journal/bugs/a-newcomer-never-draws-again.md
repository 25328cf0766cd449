# A new node that can reach none of its draws waits for ever

Status: fixed

- **Found by** a model, on real nodes. With one founder of 61 in reach, about a third of the new nodes never found a peer.
- **Cause.** A node drew its 64 relays again only on a new epoch, which it could not enter without a link.
- **Fix.** While all its neighbours fail, it tries the next 64 of the roster every 10 s, and so each in the end.
- **Cost.** A node that is cut off dials twice as many addresses.
- **Test.** `Skipping.ANewcomerThatCanReachNoneOfItsDrawsTriesOtherRelays`.
