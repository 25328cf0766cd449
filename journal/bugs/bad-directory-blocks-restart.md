# A directory that running nodes ignored kept every restarted node down

Status: fixed

- **Found by** a model that tested the operator's tools. One bad row in the shared file raised no alert, and then no node that crashed came back.
- **Cause.** The last good directory was only in memory, and a bad file was fatal at a start.
- **Fix.** The node keeps a copy in its data folder and starts from that. While it ignores the file, `status` fails and names the row.
- **Test.** `faults.directory.a_node_restarts_beside_a_file_that_it_was_ignoring`.
