# `export` gave up on a busy node after one minute, and not five

Status: fixed

- **Found by** a model that tested the clients, with sixteen exports of different old epochs at once from a node at `http_mbit = 1`. Three failed.
- **Cause.** It tried 60 times. Old files that are being sent use up the node's ration for them, and that refusal names a pause of 1 s, not 5 s.
- **Fix.** It waits up to five minutes for the ration.
- **Test.** `RemoteArchiveTest.OutwaitsARationThatOtherExportsUseUpForOverAMinute` fails without the fix.
