# A mirror's reply of 6 KB makes a client take 431 MB

Status: fixed

- **Found by** a model that tested the clients. It replayed a true seal with 100,000 rows of its own.
- **Cause.** The table is built before its hash can be compared, and ids and repeated lists of countries had no bound in sum.
- **Fix.** A delta has at most 24 MiB, 100,000 rows, ids of 64 bytes, and 6.4 million country codes in all.
- **Cost.** A liar can still make a client build a table as large as the largest honest one.
- **Tests.** `TableDelta.RefusesLongIdsAndRowsThatTogetherNameTooManyCountries`. That fails on b1e7676, and the script that found it now passes.
