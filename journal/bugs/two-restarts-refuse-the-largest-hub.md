# Two overlapping restarts had a town of 2,000 refused

Status: fixed

- **Found by a model.** On real nodes that were all in one town, two machines found each other silent, and nobody was verified.
- **Cause.** Their objection put the whole group in doubt, though it was far larger than the colluders can be.
- **Fix.** In a steady group of over 30% of the roster, only the accused are in doubt. We did not replay that run.
- **Test.** `Restart.OfTwoMachinesOfTheLargestHubCostsOnlyTheirOwnRelays`
