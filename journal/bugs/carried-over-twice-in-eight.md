# A relay is carried over after seven good epochs

Status: fixed

- **Found by** a model that tested the verdict. Epochs 9 and 17 were both forgiven.
- **Cause.** The forgiven epoch counted as the first of the next eight.
- **Fix.** It earns no credit.
- **Tests.** `Record.AForgivenEpochIsNotOneOfTheSteadyOnes`. The script that found it now passes.
