# Under version 5, founders with several hosts can take a well-watched town

Status: open

- **Found by** playing [the cases of version 4's bugs](../rule-5-scenarios.md) against version 5, which only the lab runs.
- **How it shows.** In `anycast` with seed 3100001, founders claim one French town and answer from whichever of several far hosts is quickest. Version 5 accepts 96.3% of the false claims, and version 4 1.8%.
  On the other seeds from 3100000 to 3100007 it accepts at most 1.4%, and version 4 up to 18.4%.
- **Cause.** It was not traced. The proof lets them by, and the fitted part decides: three fits in turn accepted 66.5, 6.5 and 96.3% of this case, though the proof changed between them too.
- **Tried.** Nothing. The family is kept out of training, but `lab/wide` has liars with several hosts.
- **Test.** `Version5.KeepsOutLiarsWhoAnswerFromSeveralHosts`.
