# A refused `judge` removed a new study's folder under a run that waited

Status: fixed

- **Found by** a model that tried to break the mends of the clients.
- **Cause.** A run takes back the folder that it made if it saves nothing, and the waiting run took that for a fault.
- **Fix.** The waiting run makes it again.
- **Cost.** None.
- **Tests.** `Study.ARunGetsItsTurnThoughTheOneBeforeTakesTheFolderBack`.
