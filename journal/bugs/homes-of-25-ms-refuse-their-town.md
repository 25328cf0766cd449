# Three homes with 25 ms on their lines got their town refused

Status: fixed

- **Found by** a model that tested the mend for [quick lines](quick-lines-add-up.md), which caused it. On real times, the ten healthy relays of Perth and of Jakarta were `contested` in every epoch.
- **Cause.** Dissenters in credit shared a voice only if both lines were over 30 ms. A home dissents from 22.5 ms where good cables hide half of its line.
- **Fix.** Both must be over 15 ms, the most that a witness's line is allowed.
- **Left.** [Homes that are not all paired with each other](congested-homes-refuse-their-town.md).
- **Test.** `Dissent.OfHomesWithLinesUnderCongestionHasOneVoice`.
