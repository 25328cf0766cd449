# A flood of connections from many providers keeps new guests out

Status: open
Known issue: a node that hosts no relay keeps losing its new links | a lasting flood of connections from its own provider, or from dozens of others | `PeersTest.AKeylessCrowdFromManyProvidersPushesOutALaterNodeWithoutRelays`

- **Known** from the project's own records.
- **Cause.** A node turned its guests away at random and cut short its oldest handshake, and 64 sources could fill its listener before any key was shown.
- **Mended.** Guests whose keys the log or the directory has keep half of the room. Within each kind the older half stays, and otherwise the *provider* (IPv4 /16 or IPv6 /32) with the most guests, or handshakes, loses one.
  As the listener fills, a source may hold no more connections than are free, and a provider four times that.
- **Cost.** One provider gets 819 of the 1,024 connections at most.
- **Left.** Nothing but its address tells a new node without relays from the flood. So the flood still competes with such a node at its own providers, or everywhere if it has more providers than the newer half has guests, which is 64, or 32 beside as many relays, though not for a link in the older half.
- **Tried, and not kept.** Turning away the provider that had dialled most often, in place of the one with most guests. In a unit trial of 4,000 dials, an honest node that redialled after every 20 was linked 100% of the time against 200 providers, for 89%.
  Against 1,000 or 4,000 it was 0%, for 88%: its own redials made it the worst. That variant never forgot a dial, and one that does was not built.
- **Tests.** `PeersTest.AKeylessCrowdDoesNotPushOutANodeThatWasThereBeforeIt`, which was the first expected failure, its neighbours in that file, and `Links.AFloodFromManySourcesLeavesRoomForAnother`.
