# The fault of a large country passed for noise, and half of the honest lost their verdict

Status: fixed

- **Found by** a model, in 3 of 600 wild cases that were kept for judging. Their seeds are no longer unseen.
- **Cause.** The hour's noise was the median over all kept pairs of one length. When Germany was slow abroad, so were most pairs of middle length. They then showed no fault, while the others showed a move.
- **Fix.** Noise is gauged on pairs within one country.
- **Tests.** `Fault.OfTheLargestCountryCostsNoVerdicts`.
