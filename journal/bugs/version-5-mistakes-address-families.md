# Under version 5, liars gain by their choice of address family

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** Friends who are most of the near witnesses with IPv6 decide whether that address is offered, either way.
- **Tried.** A relay with only IPv6 is no longer judged where that is rare, and an address needs most of the near witnesses. Asking for three quarters of them took a tester's 22% to 14%, but let scattered slanderers withhold true addresses.
- **A far address.** [A model's attack](../rule-5-attacked.md) keeps IPv4 at the claim, and IPv6 over 1,000 km away, where it is silent to the near honest. With three friends, 32% of 146 such addresses were offered, and 3% by version 4.
- **Now.** [A disputed address must be placed by other towns](../rule-5-doubt.md), which takes that to about 10%.
- **A true address.** [15% in the smallest towns](../rule-5-attacked-again.md) who report silence over IPv6 get 31% of their victims' addresses withheld, where a calm withholds 9%.
- **Tests.** `Adversary.AFarIpv6AddressIsNotOffered` is expected to fail, and `tests/attacks/version5/known_bugs_test.cc` lists others under this name.
