# Three relays with a sloppy claim get their truthful town refused

Status: fixed

- **Found by** a model that tested the verdict. All 20 in Edinburgh were `contested`.
- **Cause.** A pair that beat light was always held against the end outside the anchor.
- **Fix.** It counts only if most of the anchor member's neighbours place it at its own claim.
- **Tests.** `Outrun.IsNotHeldAgainstATownWhereAFewOfAnAnchorReallyAre`. It fails under version 1, and the script that found it now passes.
