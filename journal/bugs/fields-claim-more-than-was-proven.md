# within_km, basis and margin claim more than was proven

Status: fixed

- **Known from the project's own records.** A lone founder that nobody could time was "within 1,000 km" with a margin of 1, and a network of one town said `other-places`.
- **Cause.** Every verified relay got at least those values, and `margin` counted witnesses whom a lucky host had fooled.
- **Fix.** All three are empty unless the relay's own vote proves it. `margin` counts only pairs that are quick with 15% to spare. It is about that relay, and the manual now says that it is not the price of adding a liar beside it. An escorted liar still shares its cohort's basis.
- **Tests.** The `Proof` and `Margin` tests. All four fail under version 1.
