# `fetch --country` can offer a relay that is abroad, and hide an honest one

Status: limit

- **Known from** the project's own records ([which-country.md](../which-country.md)). Under rule version 1 it offered 3.7% of founders that were hosted 250 to 1,000 km off, and hid 12 to 15% of the honest.
- **Cause.** Only the best tier is offered, and proof from other places outranks a tight proof from one's own town, which colluders can forge.
- **No choice is right in both worlds.** The test's table has a relay that other places prove within 1,000 km, and one that its own town proves. Either the first is next door and the second honest, or the first is honest and the second in a faked town. Faking a town needs no host nearby, so the order stays. Only stronger evidence in the verdict can part them. `ChoiceTest.CannotTellAnHonestTownFromAFakedOneBesideALooseProof` shows the limit.
- **Tried.** Four other choices, on ten seeds from 65000 with [choices.patch](../which-country/choices.patch). Only one offers noticeably fewer liars, and it hides half of the honest. Those that offer more of the honest let a faked town into countries whose proof is loose, which these families do not play.

| % offered: liars abroad, honest in data centres | `late-abroad` | `abroad` | `lone` |
|---|---|---|---|
| Today | 4.4, 89.1 | 4.1, 84.9 | 0.7, 83.7 |
| Nearness before `basis` | 4.3, 89.4 | 4.1, 85.6 | 0.7, 84.0 |
| The best by either order | 4.4, 89.4 | 4.1, 85.6 | 0.7, 84.0 |
| Also any that can be in no other country, if none of the best is such | 4.4, 89.4 | 4.1, 85.1 | 0.7, 84.2 |
| Of the best, only those, if there are any | 3.5, 48.0 | 4.1, 48.1 | 0.7, 48.1 |
