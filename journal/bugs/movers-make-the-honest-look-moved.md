# Movers who keep their times make those who stay look moved

Status: open
Known issue: Far liars take a remote town from its honest witnesses | They were there, and move away together with the next town | Movers.OfTwoTownsCannotProveEachOther

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** The movers forge their old times with each other, and pad those abroad. Only the honest then have many slower pairs with another town, so they are the ones who have moved.
- **Tests.** `Movers.OfTwoTownsCannotProveEachOther`.
