# Turnover wears the verdict down

Status: open

- **Found by a model.** With no attacker, 9,000 relays of which a tenth are replaced in each epoch fall from 98% verified to 93%. Of newcomers to empty places 60 to 300 km from a town, 61% are verified after two days.
- **Cause.** A successor needs a first proof, which its founder never did. And the fitted part learnt that a non-founder in a small place lies. [rule-6.md](../rule-6.md#the-honest-as-a-network-ages) has the shares.
- **Mended** for [the successors of small towns](successors-in-small-towns-are-refused.md).
- **Tried, and not shipped.** [A refit and a later, wider first proof](../rule-6-one-network.md). The first verified twice the successors, and was no safer. The second gave 0.6 points, and gives up a guarantee.
- **Cost of version 6.** Its elders take up to 0.8 points more at that pace, since a town then has only a few.
- **Test.** `TorLike.OutlivesItsFounders` is expected to fail.
