# Turnover wears the verdict down

Status: open

- **Found by a model.** With no attacker, 9,000 relays of which a tenth are replaced in each epoch fall from 98% verified to 93%. Of newcomers to empty places 60 to 300 km from a town, 61% are verified after two days.
- **Cause.** A successor needs a first proof, which its founder never did. And the fitted part learnt that a non-founder in a small place lies. [rule-6.md](../rule-6.md#the-honest-as-a-network-ages) has the shares.
- **Mended in version 6** for successors in small towns, by showing the fitted part a witness with a tight anchor as a founder. In data centres 97 of 108 are verified, where 35 were, and one country is lost, where five were.
- **Cost of version 6.** Its elders take up to 0.8 points more at that pace, since a town then has only a few.
- **Tests.** `Turnover.LeavesASmallTownVerifiedThoughNoFounderIsLeft`. `TorLike.OutlivesItsFounders` is expected to fail.
