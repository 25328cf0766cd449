# `--diagnostics` fails behind an honest cache just after a seal

Status: fixed

- **Found by** a model that tried other projects' reported bugs on this one. 24 of 157 runs behind nginx exited 1.
- **Cause.** It asked for `latest/verdict`, which a cache may hold of another epoch than the table.
- **Fix.** If that is not the table's verdict, it asks for the table's epoch by number. `latest` comes first, since a static mirror has no other.
- **Cost.** Two downloads, in that window.
- **Tests.** `ClientTest.FindsTheDiagnosticsOfItsTableBehindACacheThatHasAnotherLatest`. That fails on b1e7676, and the script that found it now passes.
