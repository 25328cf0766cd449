# Scenarios and bounds of the history check that had been eased

Status: fixed

Known from the project's own records.

| What was eased | Now |
|---|---|
| With colluders in f seats, the bound of 30% on false claims was removed, and nothing bounded an epoch with a fault. | Restored in the campaign, for every complete epoch. `third` accepted at most 27.3%, and `stalling` 28.6%. The plan for separate machines is unchanged. |
| The comparison with controls gained excuses. | [Replaced](campaigns-fail-by-chance.md). |
| `everything` took down a sixth of the nodes, and not a third. | A third again, as far as the committee can spare them. |
| Under `--evade`, only honest nodes count as measuring. | It stays. Those colluders file no reports, so they measure nothing. |
