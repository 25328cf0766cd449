# Dissenters who could not all be in a town each had a voice

Status: fixed

- **Found by** a model that broke down why honest relays are refused. It is also part of why relays behind one NAT got their town refused.
- **Cause.** Mistaken claims and unrelated liars were counted one by one, though they were far too slow with each other.
- **Fix.** Those who are all that slow with each other have one voice. So do shunned members who cannot reach each other. Times count so only against a side in credit, since [honest witnesses lost their voices too](badly-peered-witnesses-lose-their-town.md). That gave back most of a gain of 0.2 points.
- **Tests.** `Dissent.OfRelaysThatCannotAllBeInTheTownHasOneVoice`, `Dissent.OfRelaysThatReachAllButEachOtherHasOneVoice`.
