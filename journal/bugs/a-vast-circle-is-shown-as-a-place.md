# A position with a radius of 13,000 km was shown as a place

Status: fixed

- **Found by** a model that read `verdict.csv` as a journalist would. It put honest relays of São Paulo in Virginia, where their nearest witness was. JSON, GeoJSON, studies and the libraries did the same, and `explain` did up to 10,000 km.
- **Fix.** All of them take the position from `shown_estimate`, which gives none for [a radius of over 3,000 km](../position-estimate.md#when-a-position-is-shown). The sealed bytes are unchanged.
- **Tests.** `ExplainTest.ARelayThatNoWitnessIsNearIsShownNowhere`, `FindingCells.ShowNoPlaceForACircleThatSaysNothing`.
