# Six hostile mirrors could each hold two of the largest files in a client at once

Status: fixed

- **Found by** a model that read the client's code. From 60 KB of gzip each they took 511 MB, where one takes 203.
- **Cause.** The bound was for each file.
- **Fix.** Beyond 10 MiB each, the downloads under way share 64 MiB, and so do the files that are kept for a source's next request. Three runs took 199, 215 and 261 MB.
- **Cost.** Junk can make an honest download of over 10 MiB fail, and the next mirror is then asked.
- **Tests.** `faults.bad_mirrors.mirrors_that_answer_together_share_one_bound_on_memory`.
