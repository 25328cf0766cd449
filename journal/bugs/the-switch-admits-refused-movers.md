# The switch admits movers whom version 2 refused

Status: fixed

- **Known from** [the switch's own record](../switch.md). On 40 seeds from 3900000, with 2,000 relays, it admitted 25 of 8,584 refused movers, and 24 of 4,624 escorted ones.
  In those cases one more epoch of version 2 admits as many, but version 3 from the start admits two.
- **Cause.** A refused witness is carried over without a seat or a past, and so is judged like a founder. It stands with its cohort, where its refusal is averaged away, and is spared the checks on those who arrive.
  The dispute that it is given counts only while witnesses of its town are quiet or dissent.
- **Mended.** It is carried over as moved, so it needs a vote of its own and faces those checks.
