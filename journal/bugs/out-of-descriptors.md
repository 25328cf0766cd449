# HTTP clients could use up the descriptors, and the node then exited

Status: fixed

**Found by** a model that put the node under stress.

**How it showed.** With a hard limit of 1,024 files and 1,020 idle clients, requests got 500 and the node exited.

**Cause.** The bounds on connections ignored the limit, and the store opened a connection for each overlapping read.

**Fix.** The bounds shrink to fit the limit less a reserve, with a warning. A read that cannot open a connection waits for
another's.

**Cost.** Under a limit of about 3,900 files the node takes fewer connections, and under about 440 it does not start.

**Tests.** `faults.resources.idle_clients_leave_the_node_descriptors_for_its_store`, which fails on the release, and
`AThreadThatCannotOpenAReaderWaitsForOne`. The script that found it passes.
