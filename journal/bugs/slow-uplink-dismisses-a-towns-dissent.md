# An hour of slow routes abroad let refused liars into a town

Status: fixed

- **Found by** a model that attacked rule version 2. 35 ms more let 80 into Reykjavik and Lisbon.
- **Cause.** The honest lagged as other towns timed them, so their dissent was not counted.
- **Fix.** Against a side in debt, no dissenter is discounted that has credit, or [dissent on record](debt-locks-in-far-dissenters.md).
- **Cost.** 0.04 points verified. An honest side that was once refused recovers only by proof, or when its dissenters leave. **Test.** `Dissent.AgainstTheRefusedOutlastsACableFault`.
