# The genesis of an upgraded network named no mirror

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `fetch` from the new genesis failed without `--from`.

**Cause.** Format 1 has no mirror port.

**Fix.** The first relay at each peer endpoint is named at 7401, the port that 0.1.0 set up by default.

**Cost.** A node that serves elsewhere, or not at all, is tried in vain by clients until it has corrected its entry, and by those
that keep the genesis as their checkpoint.

**Tests.** `AStoppedNetworkKeepsItsRosterStandingAndSettings`. The script that found it passes.
