# A node stays behind after a partition has healed

Status: unexplained

- **Found by** the outside check's `disks`, with seed 2, on the code of d50b9929. It breaks the promise of Recovery. Four earlier runs of that scenario, one with the same seed, had not shown it.
- **How it showed.** A partition began in epoch 16 and lasted twelve epochs, twice the `recent_epochs`. The smaller side also had second machines of four large nodes, which stopped just before the healing.
  One node of that side then sealed epoch 16 at once, and never opened another. For the two minutes that the check waits, its stage was `sealed` and it was not caught up. It logged nothing more. The other twelve reached epoch 48.
- **Harm.** That node abstained, and lacked the later epochs. Nothing forked, and it served no wrong answer.
- **Cause.** Reading found a deadlock that fits. Once a skip was proven, the open epoch was no longer advanced. If it had just been sealed, it then never prepared its successor, and the skip waited for that.
  A sealed epoch now goes on. The failure was not reproduced, so that mend is not confirmed.
- **Test.** None but that scenario, which keeps real time.
