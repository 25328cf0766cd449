# A static mirror lacked the older handovers

Status: fixed

- **Found by** a model that followed the manual's recipe.
- **Cause.** Older pages of handovers are named by a query, which a static server ignores.
- **Fix.** The recipe copies each page to a file, and clients fall back on those.
- **Test.** `ClientRequests.ForOldHandoversGoToTheFilesOfAMirrorThatIgnoresQueries`
