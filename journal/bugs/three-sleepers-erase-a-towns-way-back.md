# Three liars, up for one hour of a cable fault, cost a country its witnesses for good

Status: fixed

- **Found by** a model that tested the verdict. None of Reykjavik's 20 was verified in the 30 epochs after the mend. After [a good hour](one-good-hour-loses-a-country.md) it took only eight slow ones, and the liars kept the country.
- **Cause.** Dismissed witnesses could return only if their cohort was undisputed in the hour of the dismissal, which any few liars can spoil.
- **Fix.** That condition is gone. Having had credit until they became slow is enough.
- **Cost.** Disputed liars who had credit can return too, where no witness is proven. They could have kept that credit by going offline.
- **Tests.** `Dismissal.OfATownEndsThoughLiarsDisputedItMeanwhile`. `Record.TheMarkOfADissenterOutlastsVerdictsAndDoesNotHastenDismissal` now expects the mark of the dismissed, and `Record.ADissenterThatNeverHadCreditIsDismissedAsANewcomer` keeps its former expectation.
