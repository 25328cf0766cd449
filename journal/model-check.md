# Checking the protocol exhaustively, and fuzzing it

The simulator runs the real code on random schedules. It cannot say that no schedule forks, and it sends only messages
that somebody thought of. The models ([spec/](../spec/README.md), which has the state counts) are for the first gap and
the fuzzers for the second. Times below are from one core of a busy 32-core AMD EPYC.

## One model or three

We used spin, because Debian packages it and it explores every state. Quint was not tried.

One model with every seat's certificates, several views, several epochs and lost disks was never going to fit: a seat
has about 15 states a view. So it is cut in three, and each part assumes the one before. Even the parts did not fit at
first.

| Attempt | Result | What we did |
|---|---|---|
| Agreement, with certificates used as soon as they exist and the seats of a view sorted | 3 views in 3 s, 4 views in 186 s and 2.2 GB | 3 in CI, 4 with `--deep` |
| Epochs, following the votes of all 4 epochs, 1 lost disk | 46 million states, 4.4 GB | Dropped |
| The same with 3 epochs and 2 losses | Unfinished after 100 s | Dropped |
| Epochs, following the votes of one epoch a run, 2 losses | 4.9 million states for the fourth epoch | Kept |
| The same, with three more epochs after the watched one | Unfinished after 60 s | Later epochs cannot matter, and were cut |
| Progress, with each seat's own certificates, 2 wild views | 75 million states and 8 GB, unfinished | 1 wild view |

The last is a real loss. With one wild view no run has two different notarized blocks, so progress from that state rests
on the argument and on the simulator.

Two planted bugs, the forgotten vote and the vote sent before its sync, first sent the depth-first search two million
steps down without a fork: once memory and disk can differ, the seats wander for a long time. They are planted at one
view, where the fork takes under a thousand states. The script tells a search that was cut short from one that passed,
which is how we noticed.

## What the models showed

No fault in the rules. They did settle three questions.

- A quarantine of one epoch is enough. The second is slack, as the code's comment claims.
- With the quarantine, lost disks do not count against f for safety: two losses beside a faulty seat cause no fork. They
  count against f for progress. A rollback that nobody noticed counts for both: alone it is safe, and beside one faulty
  seat it forks.
- Certificates must be journalled, and not only votes. A seat that has voted to finalize may not nullify, so if every
  seat forgets a notarization that needed the faulty seat's vote, the view never ends.

## Fuzzing

`tools/fuzz SECONDS` builds one libFuzzer program with ASan and UBSan, and runs its 23 targets in process.

**Seeds.** Messages written out one by one would go stale with each change of format, and would reach only the states
that we imagined. Instead six real nodes run eight epochs at start-up, with restarts, a join, a lost proposal, a skip and
a lost disk, and every event is recorded. A `peer` input names a moment in one node's recording and up to six messages.
The node is replayed to that moment, given the messages, replayed to the end, and restarted. A test requires the
recording to hold every kind of item and every message but `Unavailable`, which is added. The first recording had no
vote to nullify and no certificate, and that test said so. The price is speed: 25 to 70 runs a second.

**Signatures.** A mutated message is signed again with the right keys, whole quorums included. A node may then stop only
by its two deliberate checks. Any other exception from a peer's bytes is a failure.

**Mutations.** Byte mutations alone ran `export` 107,705 times and found nothing, although reading had shown two crashes
there, and three inputs made on purpose confirmed them. Emptying a list means changing its count and removing its
elements at once. With a mutator that walks the decoded struct, the fuzzer crashed `export` after 6,907 runs, and
`verdict` after 1,142 where bytes alone had needed 28,071.

**Two expectations were withdrawn.** A genesis with a sharing key that is no point is refused only when a member first
deals, with an error; `genesis` verifies the proofs before it writes one. And a node whose own head contradicts its
store, under a mended checksum, stops by `bad_optional_access`. The `table` target now accepts any exception there, and
does not start a node on an altered state, which the node takes on its checksum.
[Both have since been restored.](bugs/altered-store-stops-the-node-uncleanly.md)

**Not fuzzed:** SQLite's file format, Beast's HTTP parser, the C interface's own arguments, and receipts made from an
altered block, which the node also takes on its checksum.

### The longest run so far

At commit 43361d7, on six low-priority processes of a loaded machine: `peer` for 3 × 660 s, the others for 80 s each.

| Target | Runs | Target | Runs | Target | Runs |
|---|---|---|---|---|---|
| `peer` | 167,655 | `verdict` | 228,401 | `model_csv` | 148,488 |
| `submission` | 3,916 | `client` | 25,273, failed | `directory_csv` | 247,715 |
| `message` | 186,396 | `frames` | 967,133 | `requests_csv` | 241,569 |
| `block` | 145,541 | `stored_value` | 1,248,874 | `history_csv` | 152,713 |
| `table` | 31,649, failed | `probes` | 44,374 | `config` | 236,609 |
| `genesis` | 51,235 | `http` | 275,091 | `key` | 353,708 |
| `export` | 347,579 | `roster_csv` | 94,072 | `study_state` | 77,235 |
| `receipt` | 612,001 | `round_trips_csv` | 180,764 | | |

The two failures are findings 27 and 28 of the [review](review.md). After their fixes `client` passed 1,392,382 runs and
`table` 273,123, in 3 × 70 s each.

**`peer` is shallow at this length.** We removed the check that a list names only relays of the roster, which lets a
member's list write out of bounds at the leader. Starting from the seeds, 38,677 runs (3 × 150 s) did not find it. It
needs one field of one kind of item, delivered to the node that leads, and the seeds hold only six lists. So a clean
`peer` run shows little about faults that need a particular role. More seeds of each item and hours of running are the
next step.
