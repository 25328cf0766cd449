# The test of kills took any process with a node's id for that node

Status: fixed

- **Found** when `Cluster.KeepsItsPromisesThroughKills` failed once, on a machine whose process ids wrapped twice a minute.
- **Cause.** It looked only whether `/proc` had the id. That was the test's fault, and no node was shown to have outlived its run.
- **Fix.** It reads the process's command line, which for a node names the run's folder.
- **Test.** The same one, which now also demands that this check finds a node that does run. A second model read the change, and found it as strict.
