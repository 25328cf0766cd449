# `explain` showed votes that the rule had not counted

Status: fixed

- **Found by a model.** A relay that lost its vote was shown to have ruled out every rival.
- **Cause.** The explanation counted movers.
- **Fix, in version 4.** Both ask `Hearing::has_vote`.
- **Test.** None in the suite. The finder's script no longer shows it.
