# Before version 3, a returned disk that skips can vote twice

Status: fixed

- **Known** from the project's own records: [the skip hides the sign](returned-disk-finds-no-sign.md), and [can also hold a sound key back](skip-pauses-the-log.md). Tickets mended both, but only from the switch on.
- **Cause.** The guard guessed from the state whether a key had run elsewhere in the skipped epochs, and erred both ways.
- **Fix.** A skip now puts every key into quarantine. So that this stalls nothing, a node with seats replays instead, as it does [up to the switch](skip-over-the-switch-keeps-a-stall.md).
- **Cost.** That node catches up more slowly. One that has to skip abstains for an epoch, and cannot end a stall.
- **What remains.** A second `--new` is a false word by the operator, and counts against f under every version.
- **Tests.** `Quarantine.ADiskThatReturnsAfterLongAbstainsThoughTheOtherLeftNoReport` and `ASoundSeatThatWasUnlistedAndOffForLongVotesAtOnce`.
