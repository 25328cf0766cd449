# A node with a fast clock threw timely reports away

Status: fixed

- **Found by** a model that tested the core, on real nodes. A node whose clock was 90 s fast answered `pending` to a report 60 s before the cutoff, and never passed it on.
- **Cause.** It stopped taking reports by its own wall clock alone.
- **Fix.** It stops only once the close is confirmed, as a member waits to list: by its steady clock, by lists, or by a quorum.
- **Cost.** A node that opened the epoch late may pass on a late report. Members who have listed ignore it.
- **Test.** `Cutoff.ANodeWhoseClockIsFastPassesATimelyReportOn`, and the script that found it.
