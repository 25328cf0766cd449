# Witnesses with quick lines were given one voice, as if congested

Status: fixed

- **Found by** a model that tested the mend for [congested homes](congested-homes-refuse-their-town.md). Four honest witnesses at two providers 21 ms apart lost their town to 20 liars who had moved away.
- **Cause.** Any time reaches the sum of two lines that are next to nothing.
- **Fix.** Both lines must be slow: at first over 30 ms, and [now over 15](homes-of-25-ms-refuse-their-town.md).
- **Test.** `Dissent.OfWitnessesWithQuickLinesIsNotMerged`.
