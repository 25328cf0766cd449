# One bad entry stops every edition

Status: fixed

- **Found by** a model. An unreadable folder or a looping link among the requests, or half of an emoji in a stranger's Onionoo entry, ended the run.
- **Cause.** The walk threw at the first error, and the JSON parser decodes even the strings that it drops.
- **Mended.** Such entries are named and skipped, and surrogates are replaced before parsing.
- **Test.** `faults.directory_feed.an_unreadable_entry_among_the_requests_is_named_and_skipped`, and `Onionoo.IsNotStoppedByHalfALetterInAnotherField`.
