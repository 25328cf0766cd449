# A neighbour on a slow line ends a lone witness's country

Status: fixed

- **Found by** a model that tested the verdict. From the neighbour's promotion on, nobody in Iceland was verified.
- **Cause.** The vote took a false line off the pair, and the cohort did not, so both became strays.
- **Fix.** That line is gone, and a newcomer who would fail with times 15% longer is not promoted. Two lone founders 17 ms apart still unseat each other.
- **Tests.** `Line.OfASlowNeighbourDoesNotUnseatALoneWitness`. It fails under version 1, and the script that found it now passes.
