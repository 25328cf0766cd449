# Misplaced neighbours make an honest relay `other-country`

Status: open
Known issue: An honest relay is `other-country` | Its quickest witnesses wrongly claim a town across a border | Limits.AnHonestRelayBesideMisplacedOnes

- **Found by** a model that attacked rule version 2. Four in a Dublin data centre who claimed Manchester did so to the one that claimed Dublin.
- **Cause.** They are believed, since 270 km is within what the rule accepts, and it is 0.3 ms from them.
- **Considered, not built.** Leaving out pairs that beat light. But those are what places a relay in Manchester that claims Dublin, so liars next door would gain.
- **Test.** `Limits.AnHonestRelayBesideMisplacedOnes`.
