# One failed read spoiled health and explanations until the next epoch

Status: fixed

- **Found by** a model that reviewed the design, by reading.
- **Cause.** The health monitor marked an epoch assessed before it had succeeded, and the explanations kept a failed future.
- **Fix.** Both try again. Until the monitor succeeds its relays are not `assessed`, so `status` fails.
- **Test.** `ExplainTest.AFailureThatPassesIsNotRemembered`. The monitor's retry has none of its own.
