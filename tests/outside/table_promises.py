"""What is promised of the files that a node serves on the seal alone, before it has the block or has judged."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache

import verify
from record import Exchange
from sealed import Sealed, parsed
from verify import decode, require

FILE = re.compile(r"/v1/epochs/(latest|held)/(statement|bundle|update|refresh)")
SUMMARY = re.compile(r"/v1/epochs/(latest|held)$")


@cache
def seal_in(route: str, body: bytes) -> tuple[verify.Statement, verify.AggregateSeal | None]:
    if route == "statement":
        return decode(verify.Statement, body), None
    r = verify.Reader(body)
    r.expect(verify.FORMAT)
    seal = verify.AggregateSeal(r)
    return seal.statement, seal


def files(log: Sealed) -> Iterator[tuple[Exchange, str, verify.Statement]]:
    for exchange in log.record.exchanges:
        if exchange.status == 200 and (named := FILE.match(exchange.path)):
            yield exchange, named[2], seal_in(named[2], exchange.body)[0]


def one_table(log: Sealed) -> None:
    (sweep,) = log.record.noted("sweep")
    known = {epoch: statement.hash for epoch, statement in log.statements.items()}
    for exchange, route, statement in {each[0].body: each for each in files(log)}.values():
        epoch = statement.epoch
        with log.results.proving("Identical: a table is that of the epoch's one seal", exchange):
            require(known.setdefault(epoch, statement.hash) == statement.hash, "another statement was served too")
            require(statement.complete, "its epoch is incomplete")
            if epoch < sweep.details["top"] and (seal := seal_in(route, exchange.body)[1]):
                log.checkpoint(epoch).check_seal(seal)
                if route != "refresh" and (bundle := decode(verify.Bundle, exchange.body)).base in (None, *log.tables):
                    base = log.tables.get(bundle.base, b"")
                    verify.check_bundle(log.checkpoint(epoch), bundle, statement.closed_at, base)
        if epoch < sweep.details["top"] - 1:
            holds = epoch in log.blocks and epoch in log.verdicts or epoch in log.unsealed
            log.results.expect("Saved: a table that was served has its block in the end", holds, str(exchange))


def in_order(log: Sealed) -> None:
    expect, by_store = log.results.expect, defaultdict(list)
    for exchange in log.record.exchanges:
        if not exchange.is_released and (FILE.match(exchange.path) or SUMMARY.match(exchange.path)):
            by_store[exchange.store].append(exchange)
    emptied = {note.details["store"] for note in log.record.noted("empty store")}
    for store, exchanges in by_store.items():
        shown: list[tuple[float, int]] = []
        for exchange in sorted(exchanges, key=lambda each: each.got):
            named, is_latest = FILE.match(exchange.path), "latest" in exchange.path
            before = next((epoch for at, epoch in reversed(shown) if at < exchange.sent), None)
            if exchange.status == 200:
                epoch = seal_in(named[2], exchange.body)[0].epoch if named else parsed(exchange.body)["epoch"]
                if before is not None and (named or is_latest):
                    story = f"{exchange}, of epoch {epoch} after {before}"
                    expect("Latest: no table goes back, on any route", log.may_follow(before, epoch), story)
                if named or is_latest or not shown:
                    shown.append((exchange.got, epoch))
            elif named and before is not None and not is_latest and exchange.status == 404:
                holds = store in emptied and all(log.is_orphan(epoch) for _, epoch in shown)
                expect("Latest: a store that had a table still serves one", holds, f"{exchange} {exchange.body!r}")


def sole_mirrors(log: Sealed) -> None:
    for each in (each for each in log.record.commands if each.client.startswith("only ")):
        node = each.client.split()[1]
        store = [note for note in log.record.noted("start") if note.nodes == [node] and note.start < each.sent][-1]
        shown = (
            told for asked, _, told in files(log) if asked.store == store.details["store"] and asked.got < each.sent
        )
        last = max(shown, key=lambda statement: statement.epoch, default=None)
        was_stopped = any(
            note.nodes == [node] and each.sent < note.start < each.got for note in log.record.noted("stop")
        )
        if last and each.got < last.valid_until / 1000 and not was_stopped:
            holds = each.status == 0 and log.may_follow(last.epoch, parsed(each.output)["epoch"])
            log.results.expect("fetch: a node that shows a table can serve a client alone", holds, str(each))


def windows(log: Sealed) -> None:
    """A scenario that aims at that moment must hit it."""
    first_shown: dict[tuple[int, int], float] = {}
    for exchange, _, statement in files(log):
        first_shown.setdefault((exchange.store, statement.epoch), exchange.got)
    starts = defaultdict(list)
    for note in log.record.noted("start"):
        starts[note.details["store"]].append(note.start)
    hits = set()
    for exchange in log.answers["status"]:
        key = exchange.store, parsed(exchange.body)["epoch"]
        if any(first_shown.get(key, math.inf) < start < exchange.sent for start in starts[exchange.store]):
            hits.add(key)
    log.results.cases["Record: starts with a table and without its epoch"] += len(hits)
    if any(fault.kind == "early table" for fault in log.record.faults):
        log.results.expect("Record: the scenario hit its moment", hits, "no node started with only the table")


PROMISES = (one_table, in_order, sole_mirrors, windows)
