# Every `https` source fails on a machine that has only `ca-certificates.crt`

Status: fixed

- **Found by** a model that tested the clients. `curl` worked there, and `fetch` blamed the mirror.
- **Cause.** To save time the file was dropped for the folder of hashed links.
- **Fix.** libcurl's defaults apply.
- **Cost.** An `https` connection parses the whole file. That was not timed. Found mirrors use plain HTTP.
- **Tests.** `https_needs_only_the_bundle_of_authorities` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.
