# A limit on tasks ended `judge`, and could end a running node

Status: fixed

- **Found by** a model that tried faults which other programs have had.
- **Cause.** Commands started a thread for each of the host's cores, and passed on a failure to start one. A node also started a thread for each epoch's probes.
- **Fix.** Commands count the cores that they may use, and a loop goes on with the threads that it gets. A node starts all that it cannot do without at once, and names the limit if it may not. An explanation still needs a thread, and fails with 500 without one.
- **Tests.** `ParallelDeathTest.DoesTheWorkAloneUnderALimitOnTasks` and `operator.surroundings_test` fail without the fix.
