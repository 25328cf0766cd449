# Beside a lone witness, far newcomers are verified

Status: fixed

- **Found by** a model that tested the verdict. 20 of 20 passed from 1,174 km on a median route. A second model did the same with three witnesses that are 14 ms apart.
- **Cause.** The detours of a witness's routes were read as its access line, and taken off its times.
- **Fix.** The vote takes off nothing without two quick near pairs, and 7.5 ms at most without six. It costs [proof by lone witnesses](undisputed-towns-contested-on-real-times.md).
- **Tests.** `Line.OfAFewRemoteWitnessesIsNotTakenFromTheirDetours` and `Line.OfAWitnessInAFloodDoesNotExcuseTheFlood`. Both fail under version 1, and both scripts that found it now pass.
