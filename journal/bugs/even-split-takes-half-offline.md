# An even split of the network leaves under half verified

Status: open
Known issue: Half of the relays are offline for the hour | Probes split the network evenly | Ceiling.BoundsRefusalWhenTheWholeNetworkSplitsEvenly

- **Known from the project's own records.** The ceiling's test was narrowed when its input, an even split, left 475 of 1,000 verified where it asked for 520.
- **Cause.** One half is taken as cut off, and is `offline`. The other is judged as usual, and loses a few.
- **Tried.** The input is back as a test. It now checks that no more than the ceiling are refused, and keeps the 520 as an expected failure. Hearing both halves is what let floods in. `Ceiling.IsUsedUpByStrays` is new.
- **Tests.** `Ceiling.BoundsRefusalWhenTheWholeNetworkSplitsEvenly`.
