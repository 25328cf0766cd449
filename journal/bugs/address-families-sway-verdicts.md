# Address families let liars in and kept the honest out

Status: fixed

- **Found by a model.** Six cases showed on real nodes. Movers hid behind IPv6, dead witnesses made it common, and an untested address was offered. One IPv6 founder, the loss of IPv6, and its return each cost honest verdicts.
- **Cause.** A family was common on anybody's word, and was tested only on arrival. A relay's own report chose who tested its addresses. Times over IPv4 alone became a pair's past.
- **Fix, in version 4.** Only living witnesses with IPv4 make a family common, and a relay without IPv4 is always tested. Its partners' reports choose. Pairs that lost their only family are dropped, and IPv4 alone lowers no past.
- **Test.** `AnIpv4Town.*` and `ADualStackTown.*`
