# `explain` cut "since when" at 48 epochs without a word

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** The history was all that it read, so a relay rejected since epoch 28 showed "epoch 57 to 104".
- **Fix.** It reads back until each unverified or rejected relay's run of one status begins, or the kept verdicts end, and says which. The result is carried to the next epoch, so an archive is read once after each start. The history says where it stops.
- **Test.** `ExplainTest.SinceWhenReachesBeyondTheHistory` and `Spells.*`.
