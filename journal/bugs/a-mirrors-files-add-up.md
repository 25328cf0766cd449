# One mirror can still take a client to 440 MB

Status: open

- **Found** by a model that tested [the budgets](../budgets.md), twice in two.
- **What happens.** A mirror with no key answers three requests with 2 MB of gzip in all: zeros, a true seal with an unknown base, and a true seal with a delta of 250,000 made-up rows. `fetch` goes from 22 to 441 MB on a network of eight relays, and then passes the mirror over. Only a client with less memory is ended.
- **Cause.** Each file is bounded by the largest network, and their sum is not. `hedging.cc` keeps all of a source's replies and copies each at every rerun, and `apply_delta` builds its rows outside any budget.
- **Not yet tried.** Bound an attempt as a whole, by the table that the client holds, and drop replies that were of no use. No seal states its table's size, which is what a new client would need.
- **Test.** `faults.false_delta.costs_a_client_no_more_than_any_one_false_file`.
