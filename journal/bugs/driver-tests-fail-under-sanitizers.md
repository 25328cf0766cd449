# The driver's tests failed under the sanitizers

Status: fixed

- **Found by** CI. All 15 failed under UBSan, and one failed once under ThreadSanitizer on a busy machine. Neither is a fault of the node.
- **Cause.** The fixture gave the driver no network, which a change then read. And ThreadSanitizer cannot see libstdc++ count an exception's references, so it reported a race whenever the committer's thread dropped the last one.
- **Fix.** The fixture has a network, and keeps the exception until the driver's threads have ended.
- **Tests.** `DriverTest`, in CI's sanitizer builds. No expectation changed.
