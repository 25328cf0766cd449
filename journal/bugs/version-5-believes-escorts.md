# Under version 5, escorts can carry far liars in

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5, which only the lab runs.
- **Cause.** An escort is a true witness, so its word is a proof. The fitted part must tell it from the honest witnesses who disagree.
- **Tried.** Training on escorts of every share, in the town and up to 1,200 km around it.
- **Mended** by later weights and a stricter proof. Every scenario of this kind passes.
