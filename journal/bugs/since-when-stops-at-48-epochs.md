# `explain` cut "since when" at 48 epochs without a word

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** The history was all that it read, so a relay rejected since epoch 28 showed "epoch 57 to 104".
- **Fix.** It reads back until each unverified or rejected relay's run of one status begins, or the kept verdicts end, and says which. The result is carried to the next epoch, so an archive is read once after each start. The history says where it stops.
- **Cost.** Decoding alone takes 2.0 ms an epoch at 9,000 relays and 5.3 ms at 30,000, from memory and on a busy machine. So a year costs 18 s or more after each start, and one verdict an epoch after that. A stored index of runs would remove it.
- **Test.** `ExplainTest.SinceWhenReachesBeyondTheHistory` and `Spells.*`.
