# `driftway-lab resume` refused a folder of the last release

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** A plan had gained a key, and every key was required.
- **Fix.** A plan without it has no more addresses.
- **Cost.** None.
- **Tests.** `PlanFiles.OneOfTheLastReleaseHasOneAddressANode` fails without the fix.
- **Again** with `faults.mute`, which stopped both scenarios of two releases at their first upgrade. The history check found that, and `PlanFiles.OneOfTheLastReleaseHasNoMuteColluders` covers it.
