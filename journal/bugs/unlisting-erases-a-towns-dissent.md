# Unlisting a town's witnesses erased their dissent

Status: fixed

- **Found by a model.** Refused founders got seats once the directory dropped the honest, who were down.
- **Cause.** The rule saw an unlisted witness as a newcomer.
- **Fix, in version 4.** For a day it is also counted as a missing witness.
- **Test.** `Unlisting.OfATownsWitnessesDoesNotEraseTheirDissent`
