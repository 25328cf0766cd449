# A node stays behind after a partition has healed

Status: unexplained

- **Found by** the outside check's `disks`, with seed 2, on the code of d50b9929. It breaks the promise of Recovery. Four earlier runs of that scenario, one with the same seed, had not shown it.
- **How it showed.** A partition began in epoch 16 and lasted twelve epochs, twice the `recent_epochs`. The smaller side also had second machines of four large nodes, which stopped just before the healing.
  One node of that side then sealed epoch 16 at once, and never opened another. For the two minutes that the check waits, its stage was `sealed` and it was not caught up. It logged nothing more. The other twelve reached epoch 48.
- **Harm.** That node abstained, and lacked the later epochs. Nothing forked, and it served no wrong answer.
- **Cause.** Not found. It should have skipped to the present, so a seal that completes as a skip begins is a suspect. A restart was not tried.
- **Test.** None but that scenario, which keeps real time.
