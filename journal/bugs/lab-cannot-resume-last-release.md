# `driftway-lab resume` refused a folder of the last release

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** A plan had gained a key, and every key was required.
- **Fix.** A plan without it has no more addresses.
- **Cost.** None.
- **Tests.** `PlanFiles.OneOfTheLastReleaseHasOneAddressANode` fails without the fix.
- **Again** with `faults.mute`, which stopped both scenarios of two releases at their first upgrade. The history check found that, and `PlanFiles.OneOfTheLastReleaseHasNoMuteColluders` covers it.
- **A third time** with `faults.lying_seats`, in the same way. Each earlier test took one known key out of today's plan, so none could see a new one. `PlanFiles.OneThatTheLastReleaseWroteIsRead` has the plan of 6fb40cba instead.
