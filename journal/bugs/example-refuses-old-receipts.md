# examples/verify.py could not check a receipt over a month old

Status: fixed

- **Found by** a model that tested the clients. formats.md says that receipts never expire.
- **Cause.** It applied the checkpoint's age limit before it looked at what it was to check.
- **Fix.** The limit is for bundles alone.
- **Test.** `test_receipts` in `history.verifier_test`.
