# Liars who slept were verified in the second hour of a town's outage

Status: fixed

- **Found by** a model that attacked rule version 2. Four who had been switched off took Reykjavik from 20 absent witnesses.
- **Cause.** Only dissenters had a timer. The other absent were dropped as soon as the side had debt and no mark of dissent, which one refusal gives it.
- **Fix.** Every witness's standing counts how long it has not been heard, and the absent count for 16 to 24 epochs. The exception is gone.
- **Cost.** Honest survivors with no credit wait as long. `epochs_to_dismissal` counts as 32 at most, where it was 64.
- **Tests.** `Outage.DoesNotHandATownToLiarsWhoSleptUntilThen`. `Outage.OfLongStandingDoesNotKeepTheLivingRefused` had an outage of one epoch, which is this attack. It now lasts a day, and checks two epochs.
