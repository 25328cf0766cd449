# After a fourth restart, a client with a valid checkpoint gets no verdict

Status: fixed

- **Found by** a model, on real nodes whose terms last a day. Shorter terms take another path, so no test had seen it.
- **Cause.** All stuck clients ask for the same restarts, so that a mirror cannot learn their age. That was the last three, of the last 32 terms by number. `/v1/handovers` also went by number, though restarts skip terms.
- **Fix.** Both count along the line. A client takes all restarts of those terms, newest first, up to 60 MiB.
- **Cost.** A lying mirror can make a client ask for 60 files in place of 3. Over 60 restarts in a month, or about 30 in a network of 30,000 relays, still take a new checkpoint.
- **Tests.** `ManyAreFollowedByAClientThatAsksAsAllDo` in `tests/client/restart_test.cc`, and `ThePageOfHandoversIsFullThoughRestartsHaveSkippedTerms` in `tests/node/restarted_log_test.cc`.
