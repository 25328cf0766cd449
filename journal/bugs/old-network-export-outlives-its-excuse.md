# On an old network, four addresses that kept downloading made `export` fail

Status: fixed

- **Found by** a model that tested the clients, on a log with 235 handovers.
- **Cause.** An export reads every page of handovers, so it outgrows [the 16 files](four-addresses-keep-export-out.md) for which a heavy source is excused. It then needs a free turn, which always goes to whoever asks again at once.
- **Fix.** A connection that was refused, and has waited out its `Retry-After`, may queue while fewer than six downloads do.
- **Cost.** Beside such addresses, each further file takes 5 s longer. Addresses that keep downloading and do wait can hold two of the four places for newcomers, and an export then competes with them as an equal.
- **Test.** `HttpServerTest.LetsALongExportGoOnBesideFiveAddressesThatNeverStopIfItWaitsAsTold` fails without the fix. The export of the script that found it now takes 30 s, where it failed after 318 s.
