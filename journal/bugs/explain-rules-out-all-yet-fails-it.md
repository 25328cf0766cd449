# `explain` showed votes that the rule had not counted

Status: fixed

- **Found by a model.** A relay that lost its vote was shown to have ruled out every rival.
- **Cause.** The explanation counted movers.
- **Fix, in version 4.** Both ask `Hearing::has_vote`.
- **Test.** `Study.Explain`, which fails on the last release.
