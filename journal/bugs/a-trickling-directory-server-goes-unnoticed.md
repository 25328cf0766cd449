# A trickling directory server silently holds a node on an old edition

Status: fixed

- **Found by** a model.
- **Cause.** A server was excused for twelve failed downloads, each of which could take 15 minutes. A download under way was never a trouble.
- **Mended.** The excuse lasts for one epoch, whether or not a download has ended (`faults.directory_feed.a_server_that_trickles_is_named_after_an_epoch`). The node still has only that server to ask.
