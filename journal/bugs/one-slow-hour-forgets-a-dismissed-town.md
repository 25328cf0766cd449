# One slow hour of one witness made a town forget its dismissed

Status: fixed

- **Found by** a model that tested the mend for [two dismissed relays](the-dismissed-refuse-their-town-after-the-next-fault.md), which caused it. Ten sleepers in London then passed for Reykjavik until its cable was mended.
- **Cause.** Any side in credit that was slow with the dismissed had them forgotten at once, even a side of one.
- **Fix.** That takes a side that outnumbers them, or most of a day.
- **Test.** `Dismissal.OfAllButOneWitnessDoesNotLeaveTheTownToAFlood`.
