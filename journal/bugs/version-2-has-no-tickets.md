# Before version 3, a returned disk that skips can vote twice

Status: open

- **Known** from the project's own records: [the skip hides the sign](returned-disk-finds-no-sign.md), and [can also hold a sound key back](skip-pauses-the-log.md). Tickets mend both, but only from the switch on.
- **Not tried.** Seats could replay where they now skip, as they do [up to the switch](skip-over-the-switch-keeps-a-stall.md). That would narrow the gap, but not close it where old blocks cannot be had. Until the switch, start a returned disk with `--recover`.
- **Test.** `Quarantine.ADiskThatSkipsAbstainsThoughTheOtherLeftNoReport`.
