# A state's lock that root had made locked its owner out

Status: fixed

- **Found by** a model that tested the mends of the clients and the HTTP server. After a signal it did so for good.
- **Cause.** [The lock file](state-in-a-locked-folder-hangs.md) belonged to whoever made it, and had to be opened for writing.
- **Fix.** It takes the state's owner and mode, and a run that cannot open it waits.
- **Cost.** None.
- **Tests.** `WholeFile.KeepsItsOwnerWhenRootReplacesIt` fails without the fix.
