# An exception on the probes', links' or HTTP threads aborted the node

Status: fixed

**Found by** a model that reviewed the design.

**How it showed.** By reading: exhausted memory there ended in an abort.

**Cause.** Those threads catch nothing.

**Fix.** One handler logs the cause and exits with 1. Like a crash, that is safe at any moment.

**Tests.** `LoggingDeathTest.AnExceptionThatLeavesAThreadEndsTheNodeWithItsCause`.
