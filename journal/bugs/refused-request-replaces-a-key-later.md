# A request from a fast clock later replaces a key

Status: fixed

- **Found by** a model. It was skipped, and its operator sent another. Eight hours later the abandoned key was listed.
- **Cause.** A future date was refused only until it came.
- **Mended.** The command remembers such requests in a file beside the edition.
- **Test.** `faults.directory_feed.a_request_from_a_fast_clock_does_not_come_due`.
- **What lost.** Holding the date against the file's time of change needs no state. But a copy, a `chown` or a new checkout of the folder would bring the request back.
