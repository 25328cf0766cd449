# 64 KB from one mirror makes a client take 2.6 GB

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. With less memory the whole refresh ended. A review found the same in `export`.
- **Cause.** Every file could have 64 MiB, the decoder sized a list by its claimed count before it read an element, and `bad_alloc` was not blamed on the source.
- **Fix.** Each kind of file has its own bound, and a page has 32 handovers at most (`client/served_files.cc`, which `export` uses too). The decoder grows a list as its elements come, for all its users. A source that exhausts memory is passed over. One that doles out short pages is left after two.
- **Cost.** The decoder copies a list whose elements take over twice as much memory as bytes. That is on the nodes' hourly path too, and was not timed. `export` still takes a state or a block of up to 64 MiB, and decodes it into a few times that.
- **Tests.** `a_false_count_claims_no_memory` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes. Also `ClientTest.LeavesASourceThatDolesOutHandoversOrSendsMoreThanAPage`.
