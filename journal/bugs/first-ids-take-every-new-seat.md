# Colluders whose ids sorted first took every new seat after a launch

Status: fixed

- **Found by a model.** With a third of the honest as founders, such colluders then got 43 of 100 far newcomers verified.
- **Cause.** Newcomers who had been verified equally long got seats in the roster's order.
- **Fix.** The beacon draws lots. The same workload now gets 3 verified in one epoch and none after it, [as escorts can](escorts-carry-newcomers-in.md).
- **Test.** `Probation.EndsNoSoonerForThoseWhoseIdsComeFirst`
