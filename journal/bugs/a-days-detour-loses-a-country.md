# A day of slow routes abroad took a remote country away for good

Status: fixed

- **Found by** a model that attacked rule version 2. Reykjavik's routes took 130 ms more for 26 hours.
- **Cause.** All its witnesses were dismissed, and nobody was left to prove them.
- **Fix.** Members of a cohort that its own towns do not dispute are never dismissed.
- **Cost.** Late liars in an empty town stay witnesses too, though refused, and go on lowering the bar for others. They could always keep their standing by going offline.
- **Test.** `Dismissal.SparesAnUndisputedTownWhoseRoutesAbroadAreSlowForLong`.
