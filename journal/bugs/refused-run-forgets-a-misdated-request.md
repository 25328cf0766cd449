# A run of `directory` that was refused forgot the misdated requests that it had seen

Status: fixed

- **Found by** a model that tested the mend for such requests.
- **How it showed.** If every run before a request's date was refused, that request later replaced the right key.
- **Cause.** The list of them was written only with an edition.
- **Fix.** It is written before any refusal of the draft.
- **Tests.** The test of misdated requests in `tests/faults/directory_feed_test.py`.
