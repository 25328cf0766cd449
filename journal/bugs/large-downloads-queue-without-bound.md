# Downloads of over 1 MiB queued without bound

Status: fixed

- **Found by** a model that tested the mends of the clients and the HTTP server.
- **Cause.** [Heavy sources](few-sources-crowd-a-mirror.md) no longer lengthened the queue by which a new download was admitted, and each such download became one.
- **Fix.** A download of that size is admitted as a heavy source is.
- **Cost.** None.
- **Tests.** `HttpServerTest.ServesAnUpdateBesideFortyAddressesThatNeverStop` fails without the fix.
