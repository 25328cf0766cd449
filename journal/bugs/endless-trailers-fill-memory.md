# A mirror's trailers are kept without bound

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. 40 MB of them took `fetch` to 516 MB.
- **Cause.** Only the body was bounded, and libcurl keeps every trailer.
- **Fix.** Headers and trailers together may have 64 KiB.
- **Tests.** `trailers_are_bounded` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.
