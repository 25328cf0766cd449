# `doctor` failed a healthy node whose eight seeds had gone

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** The seeds used up its eight tries, so it tried nobody of the roster.
- **Fix.** It tries eight of the roster, and the seeds too.
- **Cost.** None.
- **Tests.** `faults.health.seeds_that_have_gone_are_no_fault` fails without the fix.
