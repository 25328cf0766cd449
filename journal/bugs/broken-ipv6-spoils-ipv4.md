# One broken IPv6 address spoils a relay's times over IPv4

Status: open
Known issue: The relay and its IPv6 partners report no answer of each other, so it can go unverified on both addresses | A listed IPv6 address stops working | `BrokenIpv6.LeavesARelayItsTimesOverIpv4`

- **Known from** the project's own records. A pair has one time, the slower family's. `doctor` names the address.
- **Considered, not built.** Excusing a family on which nobody answers lets colluders who are a relay's only IPv6 partners make themselves "not asked", and does nothing for its partners' reports.
  Falling back to IPv4 lets a liar answer over IPv6 only where it is near. A mend needs a time for each family in the report, which is a new format.
