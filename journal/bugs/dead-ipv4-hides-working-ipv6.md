# A relay whose listed IPv4 address is dead counts as offline, though its IPv6 works

Status: open

- **Found by** a model, as what [an earlier mend](broken-ipv6-spoils-ipv4.md) left. On eight real nodes with both families, the one that loses its IPv4 route is `unverified (offline)`. The others stay verified.
- **Cause.** A report can say "only IPv4 was answered", but not "only IPv6". So such a pair is reported as no answer.
- **No mend was built.** None fits in the probes alone. If they reported the time over IPv6 as a plain one, clients would be offered an IPv4 address that nobody had timed, and a liar could put it anywhere.
  It takes a second mark in reports, and a rule that decides for each relay which one family its verdict rests on. Otherwise a liar with a machine at each address would choose the nearer for each partner.
- **The mark need cost no byte.** In a short report of n times, position n + i of `ipv4_only` could say that only IPv6 answered for time i. Version 4 refuses such a position already.
  In memory it could be an odd value in `RoundTrip`'s marked range, since short reports give only even ones. Long reports would first have theirs rounded up. It must not ship before the rule's part.
- **Meanwhile** the operator can have the relay listed at IPv6 alone.
- **Test.** `faults.probes.a_relay_whose_ipv4_is_dead_is_verified_over_ipv6` is expected to fail.
