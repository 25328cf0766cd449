# Colluders who added 50 ms to their reports refused half of the honest

Status: fixed

- **Found by a model.** Under 45% were verified after six epochs.
- **Cause.** A false report made its victim seem to have moved, and cost its author nothing.
- **Fix, in version 4.** Whoever calls many partners slower has left by its own word. What it reports beyond most other ends is taken off its news, and a report that calls most partners silent is none.
- **Test.** `SlanderWinsNothing.ThatCallsEverybodySlow`
- **Left.** In one of three worlds only 94.9% are verified, which is [still too few](attacks-cost-over-a-twentieth.md).

## A second mend

Slanderers who were most of each other's near partners kept their voice, and one seed gave 94.9%. A report that makes two thirds of the far world 12 ms slower than the other ends do now counts as none.
Three seeds then gave 97.6 to 99.2%. The test is `SlanderWinsNothing.ThatComesFromTheSmallTownsAround`.
