# Movers who keep their times make those who stay look moved

Status: fixed

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** The movers forge their old times with each other, and pad those abroad. Only the honest then have many slower pairs with another town, so they are the ones who have moved.
- **Tests.** `Movers.OfTwoTownsCannotProveEachOther`.
- **Mended.** A country that is mostly disputed can no longer prove itself, so the movers are refused. The test does not ask that the honest be verified.
