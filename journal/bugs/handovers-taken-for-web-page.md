# On 1 network in 250, clients refuse every full page of handovers

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. From day 32, with no fault, every client that had missed two handovers was locked out.
- **Cause.** A guess from the first 32 bytes refused web pages, and the count 32 with some networks' hashes looks like text.
- **Fix.** The guess only words the error of a file that has failed to decode.
- **Tests.** `takes_a_page_of_handovers_that_looks_like_text` in `tests/faults/bad_mirrors_test.py`, which fails on b1e7676. The script that found it now passes.
