# After a relaunch the node advised `--recover`, and the manual miscounted the folders

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Operators whose keys had run before were told to use `--recover`. When all six did, the new network never
started. With six seats `relaunch` wanted three folders, where the manual said two.

**Cause.** The message spoke of keys that had never run anywhere. The manual said f + 1, but the folders must meet every quorum,
which is 3 of 6.

**Fix.** The message and the manual now say so. A network that all started with `--recover` can be relaunched again with
`--accept-loss-from 0`, which was not run.

**Tests.** None: only words changed.
