# `--out` and `--state` followed a stranger's link in a shared folder

Status: fixed

- **Found by** a model that tested the clients, as a lead, and then shown by the test. The last release replaced the link.
- **Cause.** Links are followed by the program, so the kernel's protection of folders such as /tmp did not apply. A file left there would also have passed on its owner and mode.
- **Fix.** Another user's link in a folder that all may write is refused, and such a file is replaced by one of the writer's own.
- **Cost.** None.
- **Tests.** `WholeFile.HeedsNothingThatAStrangerHasLeftInASharedFolder` fails without the fix. It is skipped where the tests may not give files away.
