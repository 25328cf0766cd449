# An incomplete study epoch forgot every id that its roster lacked

Status: fixed

- **Found by** a model that tested the clients. After one run with a truncated roster, which said that no standing was lost, the next epoch verified 195 hosts and not 493.
- **Cause.** Every epoch replaced all of the state's entries.
- **Fix.** An incomplete one only counts the epoch.
- **Test.** `Study.Commands`.
