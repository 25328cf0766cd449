# `fetch --country` can offer a relay that is abroad, and hide an honest one

Status: open
Known issue: `fetch --country` offers a relay that may be next door, and hides honest ones | One relay has better `basis` than the rest of its country | `Choice.ARelayThatMayBeAbroadDoesNotHideOneThatCannotBe`

- **Known from** the project's own records ([which-country.md](../which-country.md)). Under rule version 1 it offered 3.7% of founders that were hosted 250 to 1,000 km off, and hid 12 to 15% of the honest.
- **Cause.** Only the best tier is offered, and proof from other places outranks a tight proof from one's own town, which colluders can forge.
- **Considered, not built.** Offering every relay that no other beats on both counts would bring back the faked lone towns that the order keeps out. It has not been measured again under version 2.
