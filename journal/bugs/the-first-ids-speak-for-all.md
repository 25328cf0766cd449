# The first relays of the roster speak for all

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound.
- **Cause.** The rule twice takes the first of a list as a sample, and the roster is in the order of the ids. The hour's congestion is read from each relay's first domestic pair, so 7% of the roster can set it to any value, and no pair is then slower than its past.
  And a town's country is that of its first relay, even a newcomer whose claim is rejected.
- **Tests.** Also `Fault.IsNotHiddenByOneFalseClaimThatComesFirstInTheRoster`.
- **Mended.** Congestion is read from each relay's middle pair, and a town's country is the one that most of its witnesses claim.
