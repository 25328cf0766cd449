# The guides' nodes could write to their folder as the test removed it

Status: fixed

- **Found** when a test of `faults.guides` failed after all its checks had passed.
- **Cause.** The guides' commands leave nodes running. They ended only with the test's namespace, after its folder was removed.
- **Fix.** The test first ends every other process of that namespace, of which it is the first.
- **A second model** found no check changed. But the test listed those processes once, and would have waited for ever for one that was started just then. It now lists them until none is left.
- **Test.** No test forces that race.
