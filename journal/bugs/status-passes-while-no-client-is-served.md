# `status` passes while a node serves no client

Status: fixed

- **Found by** a model that used up the inodes of a node's disk. The node voted on and turned every client away, and only one line in its log said so.
- **Cause.** A node sends nothing that it has not first counted in `http-sent`. The list of troubles looked at free bytes, and never heard that this write had failed.
- **Fix.** The failed write is itself the trouble, whatever its cause. Each look at the troubles tries it again, so a repair shows before the next client comes.
- **Test.** `test_a_node_that_cannot_keep_its_monthly_cap` in `tests/faults/health_test.py`.
