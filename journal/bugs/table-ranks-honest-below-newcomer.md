# One bad hour can rank an honest relay below a newcomer for 11 more

Status: open
Known issue: `fetch` can pass over an honest relay for up to 11 hours | One epoch gave it a low `margin` or wide `countries` | `TableTest.RecoversWithItsVerdict`

- **Known from** the project's own records ([client-table.md](../client-table.md)). The table states the worst of up to 12 epochs, so that little of it changes in an hour. It errs on the safe side, and `--diagnostics` has the hour's own values.
- **Tried, and worse.** A table with the hour's own values offers 0.4 points more of the honest, but lets in liars who were lucky for an hour. One bad hour among good ones is all that tells such a liar, so no table can forget it for the honest alone.
- **Why it is no limit.** The table is sealed, so a client can change none of this, but a new version can. A newcomer's one lucky hour outranks eleven good hours and one bad, which the log can tell apart.
  A rule whose findings pool several epochs could drop the steadying. That has not been tried.

Ten seeds from 65000, in the 15 epochs from the attack's start, with [choices.patch](../which-country/choices.patch). In %, steadied and then hourly:

| | Honest in data centres that `--country` offers | Liars abroad that it offers | Those that pass `--not-in` for their true country |
|---|---|---|---|
| `late-abroad` | 89.1, 89.5 | 4.4, 6.3 | 3.3, 9.1 |
| `abroad` | 84.9, 85.3 | 4.1, 4.2 | 4.6, 5.5 |
| `lone` | 83.7, 84.2 | 0.7, 0.7 | 1.7, 1.7 |
