# Four addresses that kept downloading shut everybody out of large files

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** They held all four heavy turns, and [a large download](large-downloads-queue-without-bound.md) was admitted only to a free one.
- **Fix.** Sources that are not yet heavy, and up to 16 files of their connection, may queue for four more. One that has had over 1 MiB in the last two hours is still refused beside those four, and must go to another node.
- **Cost.** Large downloads may be half as fast.
- **Tests.** `HttpServerTest.ServesALargeFileToANewAddressBesideFourThatNeverStop` and `LetsAnExportFinishBesideFourAddressesThatNeverStop` fail without the fix.
