# A node stays behind after a partition has healed

Status: fixed

- **Found by** the outside check's `disks`, with seed 2, on the code of d50b9929. It breaks the promise of Recovery. Four earlier runs of that scenario, one with the same seed, had not shown it.
- **How it showed.** A partition began in epoch 16 and lasted twelve epochs, twice the `recent_epochs`. The smaller side also had second machines of four large nodes, which stopped just before the healing.
  One node of that side then sealed epoch 16 at once, and never opened another. For the two minutes that the check waits, its stage was `sealed` and it was not caught up. It logged nothing more. The other twelve reached epoch 48.
- **Harm.** That node abstained, and lacked the later epochs. Nothing forked, and it served no wrong answer.
- **Cause.** Reading found a deadlock that fits. Once a skip was proven, the open epoch was no longer advanced. If it had just been sealed, it then never prepared its successor, and the skip waited for that.
  A model later repeated it on real nodes. It needs a second node that lacks the seal, for which the first waits a second before it opens the next epoch.
- **Fix.** The open epoch is held back [only while a state is coming](a-broken-skip-freezes-the-log.md).
- **Test.** `Skipping.LetsAnEpochThatHasJustBeenSealedBeLeft` forces that order of events, and checks that it came about. It fails with the hold as 6fb40cba has it.
