# A node that had been paused blamed the directory's server

Status: fixed

- **Found by** a model that checked a record of requests. The trouble lasted until the next answer.
- **Cause.** The server's time to answer ran on through the pause.
- **Fix.** After a pause it gets 10 s anew.
- **Cost.** None.
- **Test.** `faults.directory_feed.a_pause_of_the_node_is_not_blamed_on_the_server`.
