"""What is promised of the routes that no seal covers. Each answer is held against the log, or against other nodes'."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import repeat
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import verify
from ledger import prints_sealed
from record import Exchange
from sealed import Sealed, parsed

SHORT_FORM = 1 << 31


def answers(log: Sealed, route: str) -> Iterator[tuple[int, Exchange]]:
    """Each different one, with its epoch."""
    for path in list(log.answers):
        if named := re.fullmatch(rf"(\d+){re.escape(route)}(\?.*)?", path):
            yield from ((int(named[1]), exchange) for exchange in log.distinct(path))


def times_in(report: bytes) -> tuple[int, int]:
    """How many of its partners answered, and how many were asked in vain."""
    r = verify.Reader(report[4:])
    is_short = r.unsigned() >= SHORT_FORM
    r.raw(2)
    times, no_answer = (list(r.counted()), 254) if is_short else (r.many(lambda r: r.unsigned(2)), 65_534)
    return sum(time < no_answer for time in times), times.count(no_answer)


def beacons(log: Sealed) -> None:
    expect = log.results.expect
    for epoch, exchange in answers(log, ""):
        summary = parsed(exchange.body)
        if epoch in log.statements:
            true = log.statements[epoch].beacon.hex() if summary["final"] else None
            expect("Beacon: only a sealed epoch tells its own", summary["beacon"] == true, str(exchange))
        if summary["scheduled_by"] and log.before(epoch) in log.statements:
            holds = summary["scheduled_by"] == log.statements[log.before(epoch)].beacon.hex()
            expect("Beacon: the last one schedules the epoch", holds, str(exchange))
    uses = Counter(statement.beacon for statement in log.statements.values())
    for epoch, statement in log.statements.items():
        expect("Beacon: each epoch has a new one", uses[statement.beacon] == 1, f"epoch {epoch}")


def same_everywhere(log: Sealed) -> None:
    for route, field in (("/partners", "partners"), ("/alarms.json", "rows"), ("/groups.json", "rows")):
        first: dict[tuple[str, bool], Any] = {}
        for _, exchange in answers(log, route):
            release = route == "/alarms.json" and exchange.is_released  # Each release has its own alarms.
            told = parsed(exchange.body)[field]
            promise = f"Identical: every node tells the same {route[1:].removesuffix('.json')}"
            log.results.expect(promise, first.setdefault((exchange.path, release), told) == told, str(exchange))


def text_verdicts(log: Sealed) -> None:
    columns = {"country": "claimed_country", "status": "status"}
    for epoch, exchange in answers(log, "/verdict.json"):
        if epoch in log.verdicts:
            filters = parse_qsl(urlsplit(exchange.path).query)
            rows = [row for row in log.verdicts[epoch].values() if all(row[columns[k]] == v for k, v in filters)]
            printed = parsed(exchange.body)["relays"]
            holds = len(printed) == len(rows) and all(map(prints_sealed, printed, rows, repeat(exchange.is_released)))
            log.results.expect("Identical: a verdict's text is the sealed one, filtered", holds, str(exchange))


def round_trips(log: Sealed) -> None:
    for epoch, exchange in answers(log, "/round-trips.json"):
        if epoch in log.verdicts and epoch in log.blocks:
            told: dict[str, list[int]] = defaultdict(lambda: [0, 0])
            for row in parsed(exchange.body)["rows"]:
                told[row["from"]][row["rtt_ms"] is None] += 1
            reports = log.blocks[epoch].reports
            holds = all(
                tuple(told[relay]) == (times_in(reports[place]) if place in reports else (0, 0))
                for place, relay in enumerate(log.verdicts[epoch])
            )
            log.results.expect("history: round trips are the block's", holds, str(exchange))


def own_relays(log: Sealed) -> None:
    for exchange in log.distinct("relays"):
        for relay in parsed(exchange.body)["relays"]:
            row = log.verdicts.get(relay["epoch"], {}).get(relay["id"])
            if row and relay["health"] in ("verified", "not-verified"):
                holds = (relay["health"] == "verified") == (row["status"] == "verified")
                log.results.expect("status: its relays' findings are the sealed ones", holds, f"{exchange}: {relay}")


PROMISES = (beacons, same_everywhere, text_verdicts, round_trips, own_relays)
