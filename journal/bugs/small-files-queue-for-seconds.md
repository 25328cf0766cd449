# An overloaded mirror queued small files for seconds

Status: fixed

- **Found by** a model that overloaded a mirror.
- **Cause.** Bodies of up to 4,096 bytes were never refused. At ten times the rate they waited 27 s, and filled every connection.
- **Fix.** [One scheme](../mirror-admission.md) admits every response. The longest wait in the same run is 0.4 s.
- **Tests.** `HttpServerTest.RefusesSmallFilesToo` and `SharedLine.AnswersOrRefusesSmallFilesAtOnceAtTenTimesItsCapacity`.
