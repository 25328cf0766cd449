# A test of a burst of downloads failed under ASan and load

Status: fixed

- **Found by** CI, in `HttpServerTest.ServesAnUpdateBesideABurstOfLargeFilesAfterSmallOnes`. No promise was broken.
- **Cause.** The fixture made a new file of 32 MB for each request, on the server's thread. Sixty took longer than the 15 s that a request may take, so the last connections were closed unread.
- **Fix.** Responses that are under way share one file. No limit changed.
- **Test.** Three copies under ASan on one core all failed before, and now pass in about a second.
