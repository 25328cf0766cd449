# Fuzzing whole conversations

[A faulty leader ended every member](bugs/a-faulty-leader-ends-every-member.md) with about ten messages over five links, and a tick between them. The fuzzer `peer` slips six messages into one link at one instant, and 2.7 million random messages to real nodes had missed it too.

## The design

`tests/fuzz/conversation.h` replays one node's recorded life up to some moment, and then hands one relay's key and links to the fuzzer. An input is a list of moves. The relay knows how to shake hands, propose a made-up block and answer any request truly, and any message may have one field changed or blown up. The seeds are random lists of moves.

A recording stands in for the honest peers, so a conversation costs one node's work. That is about 60 a second on one core, or 13 under ASan and UBSan.

## Whether it finds the old crash

It did, on the unchanged source of b1dc2578: `map::at` in `PiecePuzzle::expected_bytes`, called from `PieceFetch::ask_proposer`. But it is not quick to. These are all the runs of the fuzzer as it stands, each on one core from an empty corpus, without sanitizers.

| Seed | Conversations | Time | Found |
|---|---|---|---|
| 1 | 1,743 | 35 s | Yes |
| 2 | 87,000 | 23 min | No |
| 3 | 23,000 | 6 min | No |
| 4 | 23,000 | 6 min | No |
| 5 | 62,000 | 17 min | No |

So that is one find in 52 minutes of one core, and an hour's clean run is weak evidence against a bug as deep as that. The crash needs a state, and no new branch marks the steps toward it. No run found [the leader's other fault](bugs/a-leader-fills-a-members-memory.md), though the fuzzer has a cap on memory.

## What was tried

The moves were shaped with that crash in mind. We counted how many inputs of the corpus reached each of its conditions.

| Change | Result |
|---|---|
| libFuzzer's defaults | 27 conversations a second, with half of the time in its scheduler. Three inputs in four were kept, for new counts of loops. |
| Only new branches count, and at most 150 moves | About 55 a second. 15% of the corpus fetched a proposal's pieces, and 0.2% had a spared source. |
| Several links from the start, and most moves stay on one link | 1% had a spared source. |
| A proposal comes with its claim and a few answers | 3 to 5%. No crash in 166,000 conversations. |
| One move says several things of the block | The table above. |
| Most conversations open with a proposal, over more links | No crash in 120,000 conversations. Not kept. |

## On the mended code

Four runs under ASan and UBSan, of 60, 50, 17 and 17 minutes on one core each, found nothing in 112,000 conversations. The longest had the moves from before the last change that was kept, and all lacked the last mends. CI runs 500 fixed conversations, and ten seconds of the fuzzer.

## A wave of joins

Six relays never pack a list, so none of the close's newer messages had a true seed. The history now ends with 124 joins, hosted by one of its six nodes. The first leader has another directory and misses some joins, one relay signs a different report for each node, and each round has one collector. The faulty relay packs and signs lists against true or made-up catalogues.

These are the shares of lines that the corpus of `conversation` reaches, by gcov, after the history has been recorded.

| File | The wave alone | With the leader's losses and the double report |
|---|---|---|
| `packed_lists.cc`, `tight_set.cc` | 100% | 100% |
| `block_fetch.cc` | 95% | 99% |
| `piece_puzzle.cc` | 90% | 96% |
| `change_supply.cc` | 43% | 96% |
| `catalogue.cc` | 91% | 91% |
| `collectors.cc` | 87% | 87% |

A leader with a shorter directory was not enough, since it sets the other joins aside. One that missed all joins had a short list, and so pushed no tight outline.

Under ASan and UBSan, `conversation` then found nothing in 72 minutes and 32,000 inputs, nor `peer` in 53 minutes and 33,000. Each ran for 21 of those minutes on the history as it stands. The wave has about halved their speed.

They reach no state of many pages, and no member that sends its vote only to collectors. They leave out versions 4 and 5, and TCP.
