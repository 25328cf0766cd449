# A slow hour of the whole network admits a lone founder

Status: fixed

- **Found by** the outside check on 92df7b7e, which a model wrote. In `thin-lines` the probes filled every line. For nine epochs the only verified relay was one that claimed Sydney, which earlier epochs had `contradicted`.
- **Cause.** Its region, which is itself, is taken to be in a fault, so its pairs abroad are set aside. Nothing is then left against its cohort of one, though it has 0% of the vote and was never verified.
- **Mended.** A fault excuses no refused founder, and a refusal stands while the whole network is too slow to judge by.
