# `--recover` failed on some damaged headers

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A flip in byte 18 or bytes 60 to 63 stopped the node and `--recover`, and `doctor` called the first intact.

**Cause.** SQLite reads a file that it will not write, and an unknown format was not damage.

**Fix.** Both count as damage. The message allows that a later release wrote the store.

**Cost.** `--recover` sets a later release's store aside. It deletes nothing.

**Tests.** `DataFolder.RecoversFromDamageToTheHeader`. The script that found it passes.
