# `genesis` took a term of over 30 days

Status: fixed

- **Found by** a model that read the code.
- **Cause.** Nodes log a checkpoint once a term, and trust one for 30 days. So on some days no node could join.
- **Fix.** `genesis` refuses such a term without `--force`.
- **Tests.** `test_genesis_questions_a_term_that_outlasts_its_checkpoint`.
