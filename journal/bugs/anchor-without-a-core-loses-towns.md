# A few colluders get a town refused if its anchor has no core

Status: fixed

- **Found by** a model that tested the mend for [a small anchor](colluders-fill-a-small-anchor.md), which caused it. With a core of 16.2%, four colluders in each got Frankfurt and Amsterdam refused. 19 worlds on real times were no worse.
- **Cause.** No town of such an anchor can prove a disputed side.
- **Not tried.** No mend was built. The change stays, since without it liars are verified.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. An anchor needs no core. `IllWishers.CannotRefuseATownThatItsNeighboursProve` shows it.
