# Under version 5, founders with several hosts can take a well-watched town

Status: open

- **Found by** playing [the cases of version 4's bugs](../rule-5-scenarios.md) against version 5.
- **How it shows.** In `anycast` with seed 3100001, founders claim every French town and answer from whichever of six far hosts is quickest. Version 5 accepts 95% of the false claims, and version 4 1.8%. On seeds 6600000 and 6600001 it accepts 56% and 0, and version 4 37% and 32%.
- **Cause.** Hosts on all sides give the liars a share of other towns' vote. The small towns that they hold are then not split, and clear the large ones. The fitted part decides, and seven fits have accepted from 6.5 to 97.5% of this case.
- **Tried.** No voice for split towns, stricter clearing, and lessons in which such liars take a whole country: see [the refit](../rule-5-refit.md).
- **Now.** After [more such lessons](../rule-5-doubt.md) that case accepts 1.7%.
- **Tuned liars.** Founders who [tune their delays by replaying the rule](../rule-5-steered.md) get 16% in from three hosts, and none without. In an empty place one host gets 57%. No test plays that search.
- **Test.** `Arena/Version5.IsAsAccurateAsPromisedButForKnownBugs`.
