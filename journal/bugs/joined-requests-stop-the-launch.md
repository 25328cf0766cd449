# `genesis` refuses requests that were joined as the guide says

Status: fixed

- **Found by** a model. If only some founders' files had the column `endorsement`, the joined file was refused, after its hash had been published.
- **Cause.** A later header was passed over only if it equalled the first.
- **Mended.** In every CSV, a row that names all the required columns is the header of the rows below it. Where only `id` is required, it must also stand in that column, or have swapped places with a known name, since `ID` is Indonesia's code.
- **Test.** `CsvReader.ReadsEachOfSeveralJoinedFilesByItsOwnHeader`.
- **Later.** A second tester found that a stranger's row which looked like a header, but repeated a column, dropped the rest of a joined file. It is now one bad row: `CsvReader.TakesAHeaderThatRepeatsAColumnForARowAndReadsOn`.
