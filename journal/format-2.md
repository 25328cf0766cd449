# Format 2, and reading format 1

## The problem

Mending the rule and the log changes the genesis, standing, findings, state, header, lists and changes. Release 0.1.0 had
stored all of them. Its stores must open whole, and its networks must keep their roster and standing, while its rule,
4,700 lines, is deleted.

## What the version byte covers

The byte was in every signed message and every proof of the beacon.

| Option | Cost | Result |
|---|---|---|
| Raise it everywhere | A format argument through `verify`, certificates, the beacon and possession proofs, or a second copy of each. New vectors. Founders' requests signed again. | Not built |
| A version of their own for signatures and proofs, which stays 1 | One constant | Chosen |

The byte added nothing there: each of those messages covers the network id, which is the hash of a genesis that starts with
the format. The two that do not are a founder's request and a possession proof, whose meaning has not changed.

## How to read the old log

| Option | Why not |
|---|---|
| Convert the store in place | Signatures cover the old bytes, so a converted log could not be checked. |
| Make today's log code a template over the format | Each later change to a live structure would have to be made for both, and could break old stores silently. |
| Keep the old rule, to judge again | No network can still be on it. |
| Frozen structures and their own checker, in `src/past/format1` | Chosen. It shares the codec, signatures, certificates, hash trees and the beacon, and the fixtures pin those. |

None of the losers was built.

## What reading the old code showed

- Even an archive node erased each state after `recent_epochs`, and got it back by judging from genesis. Without the rule the
  standing in it is gone, and so the state's hash cannot be rebuilt. But who is in the roster never depended on the rule, so the
  checker replays joins, departures and evictions, and checks every report's signature that way. Wherever a state survives,
  the two rosters must agree.
- An export held no verdict, since the reader computed it, and a node stored none for an epoch that it fetched late. So an
  export of format 1 is now a new file, with optional state, block and verdict. For an old one, `recompute` fails unless it is
  asked only for the summary: exiting with success and no output would empty a script's `verdict.csv`.
- Opening a store for writing, only to refuse its format, made SQLite fold the write-ahead log into the main file at the close.
  `relaunch` did the same to its evidence. Now the checkpoint at close is off until the format is known, and `relaunch` takes
  the folder's lock but only reads.
- A report's round trips are in the order of a schedule that the old rule drew. The bytes come back, but naming each partner
  takes release 0.1.0.

## Testing the moment of the stop

A block is notarized but undecided for milliseconds, too short to aim a kill at. The fixture's nodes restart just before their
last epoch, so their write-ahead logs hold only that epoch, and the test cuts one at every page. That gives each store that a
power cut could have left, written by the real release: open, notarized, decided and sealed.

## A larger trial

The release's lab ran 300 relays on 6 nodes, with 31 seats and 15% colluding, for epochs 0 to 5. The machine was overloaded, so
only two of them were complete. Each epoch was exported from one node's folder and read back: its verdict equalled the
release's own `recompute` byte for byte, as bytes and as CSV. `relaunch`, with one row missing from the directory, named that
relay and made 299 founders. The same six settings files and keys then sealed three epochs, with no injected delay. The missing
relay joined again, and all 300 began epoch 1 with the witness flag, streak and seniority that they had had. All were
founders of the old network, so only their streaks differed; the fixture has a late joiner. The old stores' bytes were unchanged.

The four fuzz targets ran for two minutes each, with the new code under ASan and UBSan, and found nothing: 1.6 million
genesis files, 1.0 million exports, 184,000 verdicts and 11,500 stores.
