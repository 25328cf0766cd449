# No node says why it passes over a `.restart` file

Status: fixed

- **Found by** a model, on real nodes. One of two maintainers signed with a key that the nodes did not follow, and nothing was logged.
- **Cause.** Only a file that did not parse was named. Failed downloads were dropped. And a node looked for the files only while it had a relay in the roster, though a key that has just left still counts.
- **Fix.** Every stalled node looks. For each file it logs, and shows in `status`, the failure, or the record with its epoch and its count of signers.
- **Tests.** `EachFileThatIsPassedOverSaysWhy` in `tests/node/restart_trigger_test.cc`, and `tests/faults/restart_survey_test.py`.
