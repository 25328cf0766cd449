# `doctor` blamed the directories for a relay whose key another id still held

Status: fixed

- **Found by** a model that tried to break a fix. It was never released.
- **Cause.** Any four blocks without the enrolment were given one cause.
- **Fix.** The summary names the id that holds the key.
- **Test.** `faults.health.a_relay_that_is_renamed`.
