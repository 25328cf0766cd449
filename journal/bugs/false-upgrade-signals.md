# False signals can start new rules without a quorum

Status: fixed

- **Known from** the project's own records. With 15% signalling falsely, the rules switch when 65% run them.
- **Tried.** Version 2 counts seats, and checks the backing again at the switch. That mends honest stragglers, but not false signals.
- **Why no threshold helps.** A signal cannot be checked. 15% who withhold theirs beside 5% of stragglers show the same 80% as 15% who lie beside 20% of stragglers.
  Any bar above 85% gives the colluders a veto on every mend of the rule, and at 85% only 70% need run it, so some committees still lack a quorum.
  The stall loses nothing, and ends when the stragglers upgrade.
- **Fix.** Version 3 removes it, with no better threshold. New rules start with a committee that is [drawn only from the relays that signalled](../version-3.md#starting-new-rules), so stragglers hold no seat.
  The switch to version 3 itself keeps the fault, since nodes of 0.3.0 must draw the same committee.
- **Test.** `Upgrade.IsNotStartedWithoutAQuorumByFalseSignals`.
