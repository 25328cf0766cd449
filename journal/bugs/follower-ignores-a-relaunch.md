# A running follower ignored a relaunched network's checkpoint for up to 30 days

Status: fixed

- **Found by** a model that read the client's code.
- **Cause.** It read the file again only when its committee had grown too old. Meanwhile it wrote the removed state again.
- **Fix.** It reads the file at each refresh, and goes on from it if it has changed.
- **Cost.** None.
- **Tests.** `FollowerTest.MovesToTheNetworkOfANewCheckpointAtItsNextRefresh`.
