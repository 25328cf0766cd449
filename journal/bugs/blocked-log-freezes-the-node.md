# A log that nobody read froze the node

Status: fixed

**Found by** a model that reviewed the design.

**How it showed.** With its standard error a full pipe, the node sealed nothing.

**Cause.** Every thread wrote its lines itself, and waited.

**Fix.** A line waits 100 ms at most. Lines are then dropped and counted until there is room. A hung disk under the store or a log
file still holds the node, which could not vote without its store anyway.

**Cost.** Lines can be lost, and are cut at 3,800 bytes.

**Tests.** `faults.resources.a_log_that_nobody_reads_does_not_stop_the_node`, which fails on the release.
