# One mirror could take a client to 440 MB

Status: fixed

- **Found** by a model that tested [the budgets](../budgets.md), twice in two.
- **What happened.** A mirror with no key answers three requests with 2 MB of gzip in all: zeros, a true seal with an unknown base, and a true seal with a delta of 250,000 made-up rows. `fetch` goes from 22 to 441 MB on a network of eight relays, and then passes the mirror over. Only a client with less memory is ended.
- **Cause.** Each file is bounded by the largest network, and their sum is not. `hedging.cc` keeps all of a source's replies and copies each at every rerun, and `apply_delta` builds its rows outside any budget.
- **Fix.** All the files of a refresh share one budget, `FileRoom`, whether they have come or are coming, and from whichever source. It is one largest file and 10 MiB, and grows with the table that the client holds. A download is broken off at that byte. A client also lets go of each form of a table once it has the next.

  | Peak memory of `fetch` | Before | Now |
  |---|---|---|
  | Three largest files, as found | 441 MB | 143 MB |
  | The worst that fits: 10 MiB of junk, and the false delta | Not measured | 266 MB |
  | Three such mirrors in turn | Not measured | 319 MB |

- **Cost.** A new client of a network of over about 100,000 relays needs a checkpoint from after its restarts, if their proofs and the table have over 70 MiB.
- **Limit.** [One largest table still costs 266 MB](a-false-table-costs-as-much-as-the-largest.md).
- **Tests.** `faults.false_delta.costs_a_client_no_more_than_any_one_false_file`, and `FileRoom.*`.
