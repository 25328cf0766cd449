# Silent colluders slow every seal

Status: fixed

- **Found by** the history check on 921408d8. In `third-wild_clocks` all 15 seals took 3.2 to 13.7 s, so no epoch of 16 s was whole, and the scenario never reached its first fault.
  The other scenarios of that cluster probably fail too. The lists are in after 0.3 s, but most proposals come after 2 s or more.
- **Cause.** The mend for [the slowest lines](slowest-lines-carry-dealings-again.md) made nodes wait for the first f + 1 dealings in turn, on any line. Colluders offered theirs and never sent them, and a short epoch closed before they were given up.
- **Fix.** While most requests for dealings are answered within 0.6 s, the line has room, and a node asks for all of them at once. Twelve real nodes then sealed four epochs in 0.8 to 2.1 s.
- **Test.** `Wait.WithheldDealingsHoldUpNoHonestLeader`.
- **What remained** on slower lines [was fixed later](withheld-dealings-slow-a-recovery.md).
