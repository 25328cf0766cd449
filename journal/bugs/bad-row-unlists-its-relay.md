# A row with a cell too many unlists its relay

Status: fixed

- **Found by** a model. With `--force`, the relay of such a row was removed. So were those between two stray quotation marks.
- **Cause.** The reader skipped the row before its id was noted.
- **Mended.** Every word of a skipped row counts as a possible id, and those relays stay as they were.
- **Test.** `DraftFromCsv.KeepsEveryRelayOfARowWithACellTooManyOrWithStrayQuotes`.
