# A small file first let a large download queue without bound

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** The later files of a connection were never refused, so that a refresh is not cut short. That held for files of any size.
- **Fix.** Files of over 1 MiB are refused when eight sources queue for heavy turns, whatever came before.
- **Cost.** `export` may be told to wait between its files.
- **Tests.** `HttpServerTest.ASmallFileFirstBuysALargeOneNoPlaceInAFullQueue` fails without the fix.
