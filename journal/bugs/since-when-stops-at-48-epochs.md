# `explain` cut "since when" at 48 epochs without a word

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** The history was all that it read, so a relay rejected since epoch 28 showed "epoch 57 to 104".
- **Fix.** It goes back until the relay's run of one status begins, or the node's history ends, and says which. The list of epochs says where it stops. The first fix was [too slow on an archive](first-explain-reads-the-whole-archive.md).
- **Test.** `ExplainTest.SinceWhenReachesBeyondTheHistory` and `Spells.*`.
