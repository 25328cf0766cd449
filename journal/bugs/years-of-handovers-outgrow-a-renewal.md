# Years of handovers outgrew a renewal's budget

Status: fixed

- **Found by** a model, by reading, and then shown in a unit test with a smaller room. It takes about ten years by default, but five months with hourly terms.
- **Cause.** An errand keeps all its files, within [one budget](a-mirrors-files-add-up.md), though a renewal never needs a page again.
- **Fix.** A host that fills the room, and has made headway, gets a new errand from there. Its deadline stays.
- **Test.** `PinnedHostsTest.MoreHandoversThanARefreshHasRoomForAreFollowed`.
