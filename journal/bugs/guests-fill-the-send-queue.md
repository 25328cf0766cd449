# Guests that read nothing get an honest link closed

Status: fixed

- **Found by** a model that tested nodes under stress, as a lead.
- **Cause.** When all queues together passed 64 MiB the longest was closed, and a crowd could keep each of its own just shorter than an honest page.
- **Fix.** The link that has been longest over a write is closed.
- **Tests.** `Links.ACrowdThatReadsNothingCannotGetALongerQueueClosed`, on real sockets. It was not shown on a whole node.
