# A flood that first appeared during wide congestion was accepted

Status: fixed

- **Known from the project's own records.** A seventh of the relays were 15 to 30 ms slow.
- **Cause.** The congested are strays, who raised the allowance and used up the ceiling.
- **Fix.** A stray that disputes nobody takes no room, and [raises no allowance](scattered-strays-buy-a-flood-its-allowance.md). Slower strays that do dissent are that bug.
- **Cost.** 0.16 points verified. Colluders who pass for slow lines no longer use up room either.
- **Tests.** `Flood.ThatFirstAppearsDuringCongestionIsRefused`. The strays of `Ceiling.IsUsedUpByStrays` are now of both kinds, with the same bounds.
