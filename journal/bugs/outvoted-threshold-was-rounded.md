# A cohort was outvoted at 25.1%, not at a quarter

Status: fixed

- **Known from the project's own records.** A tidy-up had moved it.
- **Cause.** A mean was rounded down, and then had to exceed the share.
- **Fix.** It must reach it.
- **Tests.** No test is new. The vectors hold the rule.
