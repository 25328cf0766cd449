# The last step of a restart stops the hourly directory

Status: fixed

- **Found by** two models that followed the guide. The printed command failed on a node without relays, `directory` refused a second `--exclude`, and a second restart dropped the first one's dead.
- **Cause.** The guide asked the public port, and wrote its file anew. The option took one file.
- **Fix.** The guide asks the local port, and appends. `--exclude` takes any number of files.
- **Tests.** `tests/faults/restart_survey_test.py` runs the printed line twice on a node without relays, beside a file of bans.
