# One dual-stack colluder admits far IPv6-only newcomers

Status: fixed

- **Found by** a model that tested the verdict. On real nodes, 4 of 4 were verified in a town of ten honest witnesses. A second model got round the first mend by claiming a town 150 km away.
- **Cause.** A newcomer chose its witnesses by its address family.
- **Fix.** It needs a family that a fifth of the believed witnesses have, within each of 100, 300 and 1,000 km. The cost: an honest newcomer with only a family that is rare there gets `too-few-witnesses`.
- **Tests.** `Dodging.ByAnAddressFamilyThatOnlyAnEscortSharesGainsNothing`. It fails under version 1, and both scripts that found it now pass.
