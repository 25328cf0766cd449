# Going back to the last release ends a quarantine, and an epoch forks

Status: fixed

- **Found by** a model that attacked the quarantine, on real nodes. A joiner with half of the seats lost its disk, was started with `--recover`, reached nobody, and went back to the last release. It voted again, and two lagging members sealed another block.
- **Cause.** The new quarantine by key cleared the head's nonce, which is all that the last release goes by.
- **Fix.** The head has a nonce while any key is in quarantine. It is bound to the free keys, so this release tells it from one that stands for a lost disk, and takes it for one once the earlier release has run.
- **Cost.** A node that goes back with an enrolled key in quarantine, or before it has caught up with an added one, abstains with all for an epoch.
- **Test.** `Quarantine.GoingBackToTheLastReleaseFreesNoKey`, and the script that found it with both releases.
- **Since replaced,** with its tests: 0.2.0 [is shut out](backup-before-going-back-votes-again.md), and a store without a stamp is in doubt.
