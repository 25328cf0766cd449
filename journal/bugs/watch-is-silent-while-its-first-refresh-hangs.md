# `watch` is silent while its first refresh hangs

Status: fixed

- **Found by** a model that read the code.
- **Cause.** It looked for a refresh that never ends only once it had seen a verdict, since the first may have many handovers to download.
- **Fix.** The first refresh is excused for 15 minutes, and then held to the same rule.
- **Test.** `test_a_first_refresh_that_hangs_does_not_silence_it` in `tests/faults/watch_test.py`.
