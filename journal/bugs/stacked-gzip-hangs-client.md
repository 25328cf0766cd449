# One mirror hangs a client with 23 KB of stacked gzip

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. `fetch`, `export` and the library used a whole core, past every timeout.
- **Cause.** libcurl runs up to five decoders over each read, and calls back only when the innermost yields a byte.
- **Fix.** `HttpTransfer`, which every download uses, refuses any coding but one `gzip` and `chunked` as the headers arrive.
- **Cost.** A mirror that sends brotli or deflate unasked is passed over.
- **Tests.** `stacked_codings_are_refused_unread` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.
