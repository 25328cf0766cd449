# A choice that needs no glue

**Problem.** A model that had only the manual needed 56 lines of Python to turn `fetch` into a torrc. Its script wrote an empty `ExitNodes`
when no relay matched, which Tor skips, so the user exited anywhere. In the library, a choice waited 20 s behind a refresh from a silent mirror.

## Failing closed

| Option | Result |
|---|---|
| Only fail, and write nothing | Not enough. `fetch > file` has emptied the file by then, and with `--out` the last list would outlive its verdict. |
| An option to allow an empty list | Not built. It is the fault again, in every script that is copied from one that has it. |
| `ExcludeNodes` of everything, or `DisableNetwork 1` | Not built. Each overrides settings that the user has elsewhere, and only a torrc could say it. |
| A list of one relay that does not exist | Tor 0.4.9 refuses a lone `EntryNodes` beside an onion service, and would stop at its reload. |
| Two such relays, in every format | Kept. Any script that passes ids on then allows nothing. |

Tor adds up the lines of one option, so a user's own `ExitNodes {de}` would have widened the list and undone the refusal. The fragment starts with `/ExitNodes`, which clears them.
The refusal does not hold its cause: that changes with every failed refresh, and each change would reload Tor.

A stopped `--follow` leaves the refusal, at the price of a short gap at each restart. The alternative leaves a list that nothing will ever expire.

An id is never written into a torrc as it is. Tor reads `{ru}` as a country and `abc` as a nickname that anybody can take. So a relay is named by
fingerprint, or by the address that was timed. The join with a consensus also goes by that address, or a router could move abroad and keep its verdict for an hour.

Rows of one group at first added up. A generator of odd files showed that a row with a mistyped name then dropped out of `--not-in` without a word. A group now has one row.

## One follower

`fetch`, `fetch --follow`, the C library and Python all use `client::Session`, which holds the state's locking and its rules against rollbacks.
Before, only the command had those, and each C program wrote its own. `client::Follower` adds the thread. A snapshot is immutable, and the one lock covers only the copy of its pointer.

The C structs of 0.3.0 cannot grow, so the new functions take settings as names and texts. The command passes its options through the same parser, and Python has nothing to check.
A stronger basis needs no change in any of them, since the order and the names are the enum's.

## Speed

`bench/client/choice_time.py`, from Python, during a hung refresh, on a busy machine. Medians of 201, in ms:

| Filter | 9,000 relays | 30,000 |
|---|---|---|
| One country | 0.22 | 0.54 |
| `@eu`, with a least basis | 0.45 | 1.06 |
| Not in `@eu` or `@five-eyes` | 0.22 | 0.43 |
| Not in 30 countries with few relays | 1.09 | 2.38 |

The last took 13.7 ms at 9,000 at first, although the map was asked only once for each point. It looked up the state of each of 50 islands before comparing their positions. Comparing first took it to 1.0.
A Python object for each relay costs 7 µs, or 45 ms for all that are verified, so a choice makes them only when they are read.
