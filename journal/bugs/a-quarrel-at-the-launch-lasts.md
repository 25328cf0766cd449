# Honest founders whom their town objects to at the launch stay unverified

Status: open

- **Found by** `Arena/BuiltIn.IsAsAccurateAsPromisedButForKnownBugs`, on seed 0 of `calm`. It verifies 94.85% in its worst epoch, with no attacker.
- **Cause.** About 3.5% of the roster are founders of two towns whom the rest of those towns find slow. The others get seats, and keep objecting. No other town can prove the accused.
- **It used to pass.** The case fell below 95% with [the last mends](../rule-3-last-mends.md), which did not change that loss. The rest is one cohort of about 18, which some draws take to have moved.
  In the harness, which does not round times, the case gives 94.94% without those mends and 95.07% with them.
- **Why it is no limit.** [Escorted liars](escorts-vouch-for-far-machines.md) can give such reports, but that has not been shown for these two towns.
- **Tried under version 4.** Pairing dissenters in the next schedule, and a dozen changes to the weight of dissent. [The attempts](../rule-4-founders-again.md) have the figures.
