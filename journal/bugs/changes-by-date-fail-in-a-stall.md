# In a stall, `history changes --to DATE` read past a list's end, and gave no rows

Status: fixed

- **Found by** a model that checked clients' records, and confirmed under valgrind. The route is public.
- **Cause.** Since [a period reaches to the newest epoch that was due](a-lagging-history-is-all-clear.md), its end can lie past the history's last note. The search for its last verdict began there.
- **Fix.** The search begins no later than the last note, and `behind` says the rest. The file's other searches check for the end.
- **Tests.** `HistoryRoutes.ANodeThatIsCutOffCountsTheEpochsThatWereDueAsMissing`.
