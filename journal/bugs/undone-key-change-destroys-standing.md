# Going back to an old key destroyed the standing that the log had kept for it

Status: fixed

- **Found by** a model that tested the core.
- **How it showed.** A witness's key was mislaid and replaced. The operator found it and changed back by the manual, and the relay was no witness.
- **Cause.** What a leaving key gives replaces what the staying key has, and the node always signed for that. An interim key has some standing once it has been judged.
- **Fix.** The node names no predecessor if the staying key is as good a witness. No sealed byte changes, so this holds under every version.
- **Tests.** `Membership.GoingBackToAForgottenKeyKeepsItsStandingThoughTheInterimKeyHasSomeToo`.
