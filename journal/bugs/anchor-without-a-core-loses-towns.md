# A few colluders get a town refused if its anchor has no core

Status: open
Known issue: A few colluders get a large town `contested` | Its anchor's core is under 17% of the roster, which newcomers elsewhere can bring about | Dodging.ByShrinkingAnAnchorsCoreGetsNoTownRefused

- **Found by** a model that tested the mend for [a small anchor](colluders-fill-a-small-anchor.md), which caused it. With a core of 16.2%, four colluders in each got Frankfurt and Amsterdam refused. 19 worlds on real times were no worse.
- **Cause.** No town of such an anchor can prove a disputed side.
- **Not tried.** No mend was built. The change stays, since without it liars are verified.
