# `restart` sends the maintainers to a new launch though 60% run

Status: fixed

- **Found by** two models, on real nodes. The command missed nodes that had moved, whose relays had just left, that had only the other address family, or that had over 80 addresses. `--force` did not help.
- **Cause.** It asked only the stalled roster's addresses, gave each 5 s although a node takes 16 links a second from one source, and made a low count an error.
- **Fix.** It also asks at the last roster's addresses and the directory's, and goes on while any answer comes. Relays that cannot be reached count if they have pledged since the close. A low count is a doubt, which `--force` passes. [The design](../restart-in-practice.md#the-survey).
- **Cost.** The command needs a node of its own release, for `/v1/sightings`.
- **Tests.** `tests/faults/restart_survey_test.py`.
