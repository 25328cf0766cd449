# `full-everything` waited for a verdict that the rule forbids

Status: fixed

- **Found by** the history check on 100dd74. Its second step stopped with "the nodes that were down missed no verdict". No promise was broken.
- **Cause.** The scenario was wrong. It [takes down a third of the nodes](eased-history-scenarios.md), beside evaders who file nothing. That left 5,200 reports of 9,256, and under 60% an epoch is incomplete by design.
- **Fix.** With evaders, half of that third go down at once, and the rest just before the close, when they have reported. All then stay down for as long as before. So the whole third misses a verdict, and no fault is shorter.
- **Test.** `full-everything` itself.
