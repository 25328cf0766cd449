# Whom a busy mirror serves

## The problem

Release 0.3.0 admitted a download by a list of cases, with seven constants: short bodies, large bodies, heavy sources, the first files of a
connection, two large files of an export, and places for the patient. Each was the mend of one bug, and three bugs were left:
[small files](bugs/small-files-queue-for-seconds.md), [kept connections](bugs/keep-alive-loops-fill-all-eight.md) and
[new addresses](bugs/few-sources-crowd-a-mirror.md). The logic lived in the session, so only tests on real sockets and real time could reach it, and
[they failed by chance](bugs/burst-test-fails-under-load.md). Older pages in `bugs/` name those tests, whose cases are now in `tests/http/shared_line_test.cc`.

## Options that were only reasoned about

- **Least recent use first.** A download loses its rank with its own first piece. Under overload it never ends, and its bytes are wasted.
- **Shortest first, counting recent use.** It serves most clients, but no bundle starts while updates fill the line, so a new client is never served.
- **One round of all addresses,** admitting until each would get 2,000 bytes a second. Updates then wait for seconds behind 300 downloads, and clients hedge.

## Lanes

[docs/http.md](../docs/http.md#sharing-the-line) has the scheme. `SharedLine` does no I/O, and its tests run it on a fake clock at the default 5 Mbit/s.
Each row is one change to the one above.

| Change | What showed the need | After |
|---|---|---|
| Equal lanes, whose room shrinks with the number of busy lanes. Known addresses get twice the room. | | |
| Only newcomers' room shrinks, and refusals' lane does not count. | With a handover as second file, 61% of the line was useful at ten times the load. Refusals' lane is empty half of the time, and newcomers then took all the room. | 97.7% |
| Three parts for the first lane, and two for refusals | By arithmetic, one address that never stops took half of an overloaded line. | Clients keep over 70%. |
| The kept half is for short later files and for those who waited, not for every known address. | Beside 60 addresses that ask again at once, a block came after 598 s. A finished download took its own place again. | An export is refused at most once a file. It ends in 222 s beside 40, and 388 s beside 200. |

## Overload

Refusals count against the rate, since an operator's line carries them too. So their size decides the useful share: at ten times the load, nine go with each answer.
The old one had about 300 bytes. The new one has 97: no `Date`, no `Content-Type`, a cause of one word, and the headers for other origins only if the request names one.
Without a body it would have 56, but clients of 0.3.0 take a 503 without a cause for a mirror that may be behind, and ask it again.

| What clients ask for, at ten times the rate | Useful | Longest answer |
|---|---|---|
| 3.5 KB | 74.4% | 0.4 s |
| An update of 13.4 KB | 93.4% | 0.3 s |
| 20 KB | 95.6% | 0.6 s |
| An update, and then a handover of 25 KB | 97.7% | 0.8 s |
| A mix of those with 100 KB and 350 KB | 99.6% | 15 s |

The first three are at their ceilings. Useful bytes include a response's head, but not TCP's own packets, nor what a client wastes by hedging.

On real sockets, `bench/http/remote_refresh.py --rates 30 550 --seconds 5` ran 0.3.0 and the lanes in turn, three times, on two cores of a busy machine.
Its clients now each have an address of their own. The line carries about 49 updates of 12.4 KB a second.

| | 0.3.0 | Lanes |
|---|---|---|
| Served a second, of 550 offered | 38.1, 38.1, 38.3 | 45.1, 45.1, 45.0 |
| Wait at 99%, ms | 306, 305, 306 | 296, 295, 295 |
| CPU for each refresh at 30 a second, µs | 426, 392, 294 | 380, 237, 399 |

`bench/client/peak_in_namespaces.sh` with seven mirrors, whose real clients share 32 addresses, served all 2,784 with both. The wait at 99% was 2.1 s before, and 1.9 s after, in one run each.

[crowds.md](crowds.md) has the shorter refusal that followed, and [monthly-cap.md](monthly-cap.md) the cap.
