# A test of a failed disk failed now and then under the thread sanitizer

Status: fixed

- **Found by** a run of the whole suite, once.
- **Cause.** A thread passed on an exception while still handling it, and could be the last to let it go. The count of its holders is in the standard library, where the sanitizer cannot see it.
- **Fix.** The thread leaves its handler first, and hands over its only reference.
- **Cost.** None.
- **Tests.** `DriverTest.AFailedCheckpointStopsTheNode`, under the thread sanitizer. It showed the fault only by chance.
