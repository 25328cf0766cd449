# Eight addresses that keep downloading on kept connections shut `export` out

Status: open
Known issue: `export` and other large downloads are refused for minutes, and must go to another node | Eight addresses keep downloading on kept connections | `HttpServerTest.ServesALargeFileBesideTwelveKeptConnections`

- **Found by** a model that tried to break the mends of the clients.
- **Cause.** [The mend for four addresses](four-addresses-keep-export-out.md) excuses a heavy source for 16 files of a connection, so eight of them hold every place in the queue for about 11 minutes.
- **Not tried.** Bounding that excuse in bytes, or ending it at a repeated path.
