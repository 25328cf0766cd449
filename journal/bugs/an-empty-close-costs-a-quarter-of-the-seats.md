# A small network lost a quarter of its seats if the close before the draw was empty

Status: fixed

- **Found** by the operator's walk-through, which failed one run in four.
- **Cause.** The pool was those who had reported at the last close, topped up to three quarters. Nobody reports in epoch 0, or after a stall. Four founders then had three seats, of which none may fail.
- **Fix.** The pool goes by the last close since which half of the regulars have reported, and is all of them if there was none.
- **Test.** `SmallNetworks.KeepAllTheirSeatsThoughTheCloseBeforeTheDrawWasEmpty`.
