# Lying towns prove each other against honest dissent

Status: open
Known issue: Far liars take a remote town from its honest witnesses | Other liars with standing hold an empty town nearby | TwoWorlds.TownsThatProveEachOther

- **Known from the project's own records.** Scattered liars also raise the allowance for dissent.
- **Cause.** An undisputed town gives proof, and in calm worlds 14 to 63% of the roster has no chain of proof to an anchor.
- **Tried.** Proof now takes off 3 at most, so it cannot answer lateness as well. The rest gives the reports of two honest towns with a few liars in one.
- **Tests.** `TwoWorlds.TownsThatProveEachOther`.
