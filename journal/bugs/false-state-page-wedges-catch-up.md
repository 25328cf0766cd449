# One false state page keeps a node from catching up

Status: fixed

- **Found by** a model that tested nodes under stress. The node stayed behind until the next seal.
- **Cause.** Unchecked pages were kept across peers, so honest ones were asked for a page past the end. Backfill shared the code.
- **Fix.** Each peer's pages are kept apart, within twice the bound for one state.
- **Cost.** A download that changes peers starts again with the new one.
- **Tests.** `StateSyncTest.AFalsePageSpoilsOnlyItsSendersState`. The script that found it passes.
