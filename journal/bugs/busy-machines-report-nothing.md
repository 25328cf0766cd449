# Machines that are short of CPU report nothing, and many make an epoch incomplete

Status: open

- **Known** from the project's own records. [starved-probes.md](../starved-probes.md#reporting-nothing) has the attempts: with their times reported, a cluster accepted 18% of the false claims in place of 12%.
- **Cause.** A late answer is, to the partner, a far one. No new attempt was made.
- **Test.** `Starved.ReportsNothing`.
