# The clients' fault tests failed by chance

Status: fixed

- **Found by** CI, once: `In ft_shm_create(), shm_open failed: File exists`.
- **Cause.** libfaketime names its shared memory by process id. Each test has its own ids, but all shared `/dev/shm`.
- **Fix.** Each of these tests mounts its own. No expectation changed.
- **Test.** `faults.client_files.another_checkpoint_does_not_let_the_client_go_back` was the one that failed.
