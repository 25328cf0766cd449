# `driftway-lab resume` deleted `nodes.csv`

Status: fixed

- **Found by** a model that looked for the other nodes' addresses.
- **Cause.** The file's process ids were out of date, so it was removed.
- **Fix.** `resume` writes it again, with the new ids.
- **Test.** `tests/lab_cluster/kills.sh`.
