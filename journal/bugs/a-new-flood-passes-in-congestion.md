# A flood that first appears during wide congestion is accepted

Status: open
Known issue: A flood of liars is verified | It begins while a seventh of the relays are 15 to 30 ms slow | Limits.AFloodThatFirstAppearsDuringCongestion

- **Known from the project's own records.** It takes congestion from the network's first epoch, or liars who move away during it.
- **Cause.** The congested are strays, who raise the allowance and use up the ceiling. With no record, they look like scattered liars.
- **Tried.** A flood that was refused before [now stays so](a-wide-fault-lifts-a-refusal.md). Not counting such strays for anybody took spread movers from 96.3% verified to 93.4.
- **Tests.** `Limits.AFloodThatFirstAppearsDuringCongestion`.
