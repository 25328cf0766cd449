# `--out` replaces a pipe or a link with a plain file

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. It exited 0, and the reader got nothing.
- **Cause.** A draft was renamed over the path, whatever was there.
- **Fix.** `write_file_atomically` follows links and keeps the mode. It writes into a pipe, a character device or an open descriptor such as `/dev/stdout`, and refuses anything else.
- **Tests.** `out_follows_links_and_writes_into_pipes_and_descriptors` in `tests/faults/client_files_test.py`. It fails on b1e7676, and the script that found it now passes. No device was tried.
