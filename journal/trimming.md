# Looking for code to delete

`src/` grew from 38,669 lines at release 0.3.0 to 60,275 at 8c80c6f7. A model looked for what the product does not need. It found little.

## Where the lines went

| Part | Lines added |
|---|---|
| `past/`: the frozen rules and formats, some of which moved there | 7,135 |
| `cli` | 2,425 |
| `client` and `capi` | 2,693 |
| `protocol` and `log` | 3,437 |
| The new `directory`, `history`, `preview` and `watch` | 2,965 |
| `api` | 1,628 |
| `study` | 1,008 |

## What each search found

| Search | Result |
|---|---|
| Linking `driftway-audit` at `-O0` with `--gc-sections` | Seven functions are dropped. Three serve the C library, and one the lab. `Receipt::check` lets tests verify the receipts that a node gives. `Api::answer` and `AccountsShelf::wait` let tests and benchmarks wait for an answer, in 15 lines. All stay. |
| Names that are declared and never used, and fields that are never read | Only fields of stored or sent formats |
| Exports of the page that nothing imports | None |
| Runs of six equal or like lines | 30 pairs. They are frozen copies in `past/`, and lists of constants or members. |
| Reading all but `audit`, `beacon`, `geo`, `log`, `past`, `probe`, `roster` and parts of `explain`, `history` and `protocol` | The four rows below |

| Written several times | Copies | Lines saved |
|---|---|---|
| Opening a file by descriptor, checking that, and closing it | 7 | 21 |
| A sleep that a stop request ends | 5 | 5 |
| Parsing a whole text as a number | 6 | −4 |
| A JSON value as a table's cell, and a hand-made pool of threads | 5 and 1 | 10 |

## What stays, and why

| Code | Why |
|---|---|
| The client's bundles, beside refresh files | Mirrors of 0.3.0, and static ones set up by its manual, serve nothing else. |
| Fetching a block without pieces | Nodes of 0.3.0 share the network until the switch. |
| The trigger that shuts release 0.2.0 out of a store | Without it, that release could vote there uncounted, and a backup would pass for the node's own folder. |
| The C library's older calls, and `--json` | The manual of 0.3.0 has them. |
| The HTTP server's own event loop | Asio took twice the system calls ([http.md](http.md)). |
| The log's own writer thread | It waits until a line is written, unless the reader hangs, and the process can end while it is stuck. |

## Splits

`explain/words.cc` had 593 lines and two jobs. The answer and its advice are now in `answer_words.cc`, at a cost of about 50 lines.
`study/files.cc` still has three: rosters, samples and results.
