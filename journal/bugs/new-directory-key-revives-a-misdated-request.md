# A new directory key revived a misdated request

Status: fixed

- **Found by** a model that tested the operator's tools. The new edition listed a retired key.
- **Cause.** The record of misdated requests was named after the edition.
- **Fix.** The editions of one folder share it, and the manual changes the key within a folder.
- **Test.** `faults.directory_feed.a_request_from_a_fast_clock_does_not_come_due`.
