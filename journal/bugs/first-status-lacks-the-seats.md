# For a moment after its start, a node's status had no seats and no reason to abstain

Status: fixed

- **Found by** a test that read the first status, and failed by chance.
- **Cause.** HTTP was served before the protocol's first step, and that step's view then waited for a sync.
- **Fix.** The first step is taken, and its view published, before the ports for HTTP are opened.
- **Test.** `DriverTest.TheViewShowsTheFirstStepBeforeItsWritesAreSynced`. The race itself was not reproduced.
