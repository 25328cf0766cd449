# A relay whose listed IPv4 address is dead counted as offline, though its IPv6 works

Status: fixed

- **Found by** a model, as what [an earlier mend](broken-ipv6-spoils-ipv4.md) left. On eight real nodes with both families, the one that lost its IPv4 route was `unverified (offline)`.
- **Cause.** A report could say "only IPv4 was answered", but not "only IPv6". So such a pair was reported as no answer.
- **No mend fits in the probes alone.** If they reported the time over IPv6 as a plain one, clients would be offered an IPv4 address that nobody had timed, and a liar could put it anywhere.
- **Fix, in version 6.** A short report can mark a time as over IPv6 only, at no extra byte. If some do, and two thirds of all who ask over IPv4 get no answer there, the rule judges it as if it were listed at IPv6 alone, and vouches for only that address.
  Otherwise such a time is silence, as before. So a liar with a machine at each address cannot choose the nearer for each partner.
- **A first draft** asked only the partners with both families. A model showed on real nodes that one broken route between a town's only two such relays then unverified both.
- **Cost.** A relay can now keep out of the sight of witnesses with only IPv4 for one epoch, where it had to change its listing. A quarter of those around it must still have IPv6. Its own report is empty meanwhile, so it proves nobody.
- **Versions 4 and 5** refuse the mark, and keep the fault. There the operator can have the relay listed at IPv6 alone.
- **Tests.** `faults.probes.a_relay_whose_ipv4_is_dead_is_verified_over_ipv6`, the three `DeadIpv4` tests, and `Forms.OnlyAShortReportUnderVersion6SaysThatOnlyIpv6Answered`.
