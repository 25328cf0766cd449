# A restart costs every client more than a first download

Status: open

- **Found by** a model, by adding up the files. At 9,000 relays an hourly client takes a page of handovers (620 KB), the proof (500 KB) and the whole table (676 KB), in place of 11 KB. Two million clients then need 3.6 TB at once, where the 380 mirrors that the manual advises can save up about 1 TB. The others wait for the caps to refill, which takes up to three days (computed).
- **Cause.** A mirror's ledger begins anew at skipped numbers. A client asks for the page so that no source learns its term. The proof has the electorate's keys and endorsements.
- **Not done.** The proof cannot go, so 1 TB is the least without a new kind of proof.
  - A delta across the gap does not apply to an orphan's table, and no mirror can know that there is none. Released clients have no way back from a delta that fails, so it would strand those for up to 180 epochs. It takes a new kind of file.
  - Asking for restarts before the page saves a third. But a client that needed only the page would then download every recent proof.
- **Test.** `ClientRestart.CostsAnHourlyClientOnlyItsProofAndTheChanges` is expected to fail.
