# One bad hour can rank an honest relay below a newcomer for 11 more

Status: open
Known issue: `fetch` can pass over an honest relay for up to 11 hours | One epoch gave it a low `margin` or wide `countries` | `TableTest.RecoversWithItsVerdict`

- **Known from** the project's own records ([client-table.md](../client-table.md)). The table states the worst of up to 12 epochs, so that little of it changes in an hour. It errs on the safe side, and `--diagnostics` has the hour's own values.
- **Tried.** Its bound of 12 epochs [now holds](table-remembers-beyond-twelve-epochs.md). Without steadying, each refresh is larger for every client; that has not been measured again.
