# Dissenters who could not all be in a town each had a voice

Status: fixed

- **Found by** a model that broke down why honest relays are refused. It is also part of why relays behind one NAT got their town refused.
- **Cause.** Mistaken claims and unrelated liars were counted one by one, though they were far too slow with each other.
- **Fix.** Those who are all that slow with each other have one voice. So do shunned members who cannot reach each other. It gained 0.2 points verified, and 0.6 of `spread`. Honest dissenters who peer very badly lose voices too.
- **Tests.** `Dissent.OfRelaysThatCannotAllBeInTheTownHasOneVoice`, `Dissent.OfRelaysThatReachAllButEachOtherHasOneVoice`.
