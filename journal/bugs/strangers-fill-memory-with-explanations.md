# A stranger could triple a node's memory for good

Status: fixed

- **Found by** the model that opened `explain` to strangers. At 30,000 relays, two requests took a node from 137 MB to 432 MB, and two more at its local address to 707 MB.
- **Cause.** Each listener kept the accounts of two epochs, and never let them go.
- **Fix.** The listeners share one shelf. It holds one epoch of a large network, and frees it after five idle minutes. The same four requests now leave 234 MB, with a peak of 298 MB. Of that gain, 110 MB comes from trimming the heap before each epoch is made.
  A stranger gets no explanation or preview that would take over a quarter of the machine's memory.
- **Cost.** Above 10,000 relays, a question about an old epoch has the latest one judged again when it is next asked for.
- **Tests.** `ExplainTest.AccountsThatNobodyUsesAreFreed`, `ASecondEpochIsHeldOnlyIfThereIsRoom` and `StrangersCannotFillASmallMachine`
