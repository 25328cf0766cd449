# Far liars took a town whose witnesses share a data centre

Status: fixed

- **Found by** a model that tested the mend for [one slow machine](one-slow-machine-refuses-its-town.md), which caused it. No release had this. 60 founders 21 ms away passed before 20 witnesses who were 0.25 ms apart.
- **Cause.** Such pairs gauged no line, so each witness was allowed 7.5 ms of one. Two homes in the town would have lent it theirs.
- **Fix.** They gauge it again. A room is allowed a line only as far as nearly all its long routes are over 7.5 ms slower than typical.
- **Cost.** Good cables can hide a slow machine's line again. A room whose long routes are all 14 ms slower than typical still excuses liars 21 ms away, as part of [slow routes abroad](real-routes-dismiss-a-towns-dissent.md).
- **Test.** `Dissent.OfWitnessesWhoShareADataCentreHoldsTheirTown`.
