# A follower could sleep for as long as its clock had leapt

Status: fixed

- **Found by** a model that ran the script of [an earlier leap](clock-blip-strands-a-follower.md) on busy cores. One follower never refreshed again.
- **Cause.** It drew its next refresh from one reading of the clock, and the length of its sleep from a second. If a leap of 40 days ended between them, it slept for 40 days.
- **Fix.** Both come from one reading.
- **Test.** `FollowerTest.RefreshesSoonThoughItsClockReturnsJustAsItHasPlannedThat`
