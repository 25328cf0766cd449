# A node does not notice that its whole folder was rolled back

Status: open
Known issue: A seat may vote twice, which counts against f | A whole folder or machine is restored, and started without `--recover` | `StoreTest.ARollbackOfTheWholeFolderIsNoticed`

**Known from** the project's own records.

**How it showed.** A restored snapshot starts without a flag, and its seats may vote twice until the node meets its own signature.

**Cause.** The folder holds the same bytes as that of a node that was only switched off.

**What was tried.** [A mark](damaged-write-ahead-log-rolls-back.md) shows any loss within the folder, but a snapshot takes it
along. Only a quarantine at every start would cover this, and a power cut of everybody would then stop the log for good.

**Tests.** `StoreTest.ARollbackOfTheWholeFolderIsNoticed` is an expected failure.
