# A poll of the directory reads on past the edition's line

Status: fixed

- **Found by** CI, where `faults.directory_feed` counted 5.7 MB for an edition with 100 new keys.
- **Cause.** A node hung up only between calls of libcurl, and one call reads for as long as the server keeps up. From a server that ignores ranges, a poll that needs a few hundred bytes took up to 3 MB.
- **Mended.** It hangs up within the call (`FileStart.ReadsNoFurtherThoughAQuickServerIgnoresTheRange`). A reviewer found that it also took a long error page for the file, which is mended with it. In 24 runs on busy cores no poll then took over 130 KB.
- **The test was wrong too.** It counted the polls that passed while the edition was being signed, so a slow machine failed it: [changed-tests.md](../changed-tests.md).
