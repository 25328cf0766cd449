"""detail_plants.py FOLDER: breaks each promise of detail_promises.py in a record, and fails unless that is noticed.

Sealed bytes are altered after their signatures have been checked, as if a quorum had signed them so.
"""

import multiprocessing
import os
import sys
from dataclasses import replace
from pathlib import Path

import detail_promises
from plants import edited
from record import Record
from results import Results
from sealed import Sealed

LOG = Sealed(Record.load(Path(sys.argv[1])), Results())
# The plants need two complete epochs in a row, and a verified relay. Any epoch may lack them on a busy machine.
EPOCH = next(
    epoch
    for epoch, rows in LOG.verdicts.items()
    if epoch - 1 in LOG.verdicts and not LOG.blocks[epoch - 1].changes and rows["n4r0"]["status"] == "verified"
)


def shift(name: str, by: int):
    return lambda log: setattr(log.blocks[EPOCH].header, name, getattr(log.blocks[EPOCH].header, name) + by)


def misjudge(**fields):
    return lambda log: log.verdicts[EPOCH]["n4r0"].update(fields)


def log_all_as(late: bool):
    return lambda log: [setattr(block.header, "previous_was_late", late) for block in log.blocks.values()]


def answer_again(path: str, status: int, body: bytes):
    def plant(log: Sealed) -> None:
        last = log.answers["latest"][-1]
        log.record.exchanges.append(replace(last, path=path, status=status, body=body, got=last.got + 1))

    return plant


def reopen(log: Sealed) -> None:
    last = log.answers[str(EPOCH)][-1]
    log.answers[str(EPOCH)].append(
        replace(last, sent=last.got + 1, got=last.got + 2, body=edited(last.body, final=False))
    )


def in_public(ending: str, **details):
    return lambda log: [
        note.details.update(details) for note in log.record.noted("public") if note.details["path"].endswith(ending)
    ]


def misprint(word: str, old: bytes, new: bytes):
    return lambda log: [
        setattr(each, "output", each.output.replace(old, new)) for each in log.record.commands if word in each.words
    ]


PLANTS = {
    "Timely: the cutoff is the lists' median": shift("cutoff", 900),
    "Timely: the next close is an epoch after the nearest whole one": shift("next_close", 6000),
    "Timely: age counts from the close that was due": lambda log: setattr(
        log.statements[EPOCH], "closed_at", log.statements[EPOCH].closed_at + 6000
    ),
    "Complete: complete just if over half report answers": lambda log: log.blocks[EPOCH].reports.clear(),
    "Complete: an incomplete epoch has an empty verdict": lambda log: setattr(log.statements[EPOCH], "complete", False),
    "Lists: tickets are those that f+1 lists name, and reclaims": lambda log: log.blocks[EPOCH].nonces.popitem(),
    "Lists: changes are those that f+1 lists name": lambda log: log.blocks[EPOCH].changes.update({3: b""}),
    "Roster: nobody joins but by a change": lambda log: log.verdicts[EPOCH - 1].pop("n4r0"),
    "Roster: a committee is of relays that reported": lambda log: [
        block.reports.pop(place, None) for block in log.blocks.values() for place in (0, 1, 2)
    ],
    "Fields: status and reason go together": misjudge(reason="offline"),
    "Fields: within_km is 250, 500, 1,000 or empty": misjudge(within_km=300),
    "Fields: score, estimate and radius fit the claim": misjudge(lat=10.0, lon=10.0, radius_km=5),
    "Fields: `since` is the start of the unbroken run": misjudge(since=0),
    "Fields: directory_size is what the directory states": lambda log: log.sizes.update({EPOCH: 1}),
    "HTTP: an epoch's state never goes back": reopen,
    "HTTP: `late` is what the next block records": log_all_as(True),
    "HTTP: a calm epoch is not logged as late": log_all_as(True),
    "HTTP: an epoch that missed the deadline is logged as late": log_all_as(False),
    "HTTP: an error has a field and a cause": answer_again("/v1/epochs/9999", 404, b"{}"),
    "Latest: a store that had a verdict still serves one": answer_again("/v1/epochs/held", 200, b'{"epoch":0}'),
    "HTTP: the public listener hides other routes": in_public("/status", status=200),
    "HTTP: a public file is the sealed one that its headers name": in_public("/verdict", body=b"another"),
    "Identical: a running node's folder recomputes": misprint("--data", b"DE", b"FR"),
    "history: a node remembers each verdict that it held": misprint("relay", b'"verified"', b'"not-kept"'),
}


def violations(promise: str | None) -> dict[str, int]:
    """Each call gets a process, and so its own copy of the record."""
    if promise:
        PLANTS[promise](LOG)
    for check in detail_promises.PROMISES:
        check(LOG)
    return {name: len(LOG.results.violations[name]) for name in PLANTS}


with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
    before, *after = pool.map(violations, [None, *PLANTS], chunksize=1)
missed = [name for name, counts in zip(PLANTS, after, strict=True) if counts[name] <= before[name]]
print(f"The checker caught {len(PLANTS) - len(missed)} of {len(PLANTS)} planted violations.", *missed, sep="\n")
sys.exit(bool(missed))
