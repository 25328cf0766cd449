# The host dies after unloading the library during a slow name lookup

Status: fixed

- **Found by** a model that tested the clients. SIGSEGV, seconds after `dlclose`.
- **Cause.** A lookup that was given up runs on in libcurl's thread, whose code was unmapped.
- **Fix.** The library is linked with `-z nodelete`.
- **Cost.** `dlclose` frees nothing.
- **Tests.** `the_library_stays_mapped_for_a_lookup_that_outlives_it` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.
