# After two fifths had died, every survivor was needed for a day

Status: fixed

- **Known** from the restart's own records.
- **How it showed.** The dead keep their places until a day after they are unlisted, and the log needed 60% of the places. So one more lost relay paused it, and one that was lost for good stopped it for good.
- **Fix.** Up to a tenth of the places are [excused](../restart.md#fewer-pledges): they may not endorse, and so need not pledge.
- **Cost.** An excused relay that returned during a stall could not help to end it, which is [now mostly mended](the-excused-cannot-end-a-stall.md).
- **Tests.** `TwoFifthsGone.*`, and `faults.restart.after_a_restart_with_two_fifths_dead_…`.
