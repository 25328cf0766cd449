# Nodes that go back at the last moment let the switch to version 4 seat the dead

Status: open

- **Found by** a model that tested [the mend](the-switch-seats-the-dead.md) on real nodes. A third of 40 relays were dead and listed, and a fifth went back to the last release two epochs before the switch. Its committee had no quorum.
- **Cause.** Nodes decide on their signals by the block before. The draw uses the reports that are signed together with theirs.
- **No mend was tried.** Released nodes compute that draw, and nodes learn of the change only once their own last signals are signed. To allow for it beforehand, they would have to refuse the switch in any network with that many dead, though all the living have upgraded.
  Colluders gain nothing by it, since they could as well take those seats and stay silent.
- Later switches are safe: version 4's draw tests its own pool.
- **Test.** `Upgrade.SeatsNoDeadInPlaceOfRelaysThatGoBackAtTheLastMoment`.
