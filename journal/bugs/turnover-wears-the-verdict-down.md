# Turnover wears the verdict down

Status: open

- **Found by a model.** With no attacker, 9,000 relays of which a tenth are replaced in each epoch fall from 98% verified to 93%. Of newcomers to empty places 60 to 300 km from a town, 61% are verified after two days.
- **Cause.** A successor needs a first proof, which its founder never did. And the fitted part learnt that a non-founder in a small place lies. [rule-6.md](../rule-6.md#the-honest-as-a-network-ages) has the shares.
- **Successors.** In towns of two to six, a quarter of those in data centres are verified, and five countries are lost.
- **Tried, and undone.** [Heirs](../rule-6-heirs.md) verified nine in ten of them. But a colluder who outlives a town's honest founders is their twin, and could then move far away.
- **Tried, for newcomers to empty places.** Showing the fitted part up to four of them as founders, if other towns place them, verified 93% and not 51%. But a garrison within 280 km then got 2 to 7% of its far liars in, where it gets none.
  Doing so only near much of the roster gave 75%, and 2 to 4%. We kept neither.
- **What bounds it.** 2.2 points are in places with no witness left, and 2.1 on lines of over 13.3 ms. `TwoWorlds.TheFirstNewcomerOfARemotePlace` and `TwoWorlds.ASlowLineOrAFarHost` are their twins.
- **Tried, and not shipped.** [A refit and a later, wider first proof](../rule-6-one-network.md). The first verified twice the successors, and was no safer. The second gave 0.6 points, and gives up a guarantee.
- **The elders** challenge about a point, but are not the cause: without them the share is the same, 93.5%.
- **Tests.** `Turnover.LeavesASmallTownVerifiedThoughNoFounderIsLeft` and `TorLike.OutlivesItsFounders` are expected to fail.
