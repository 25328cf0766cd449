"""plants.py FOLDER: alters a real record in many ways, and fails unless the checker notices each."""

import json
import multiprocessing
import os
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import verify
from checker import check
from record import Event, Exchange, Record

Plants = dict[str, Callable[[Record], None]]  # By the promise that each breaks.


def answers(record: Record, ending: str, holding: bytes = b"") -> list[Exchange]:
    found = (each for each in record.exchanges if each.status == 200 and holding in each.body)
    return [each for each in found if each.path.endswith(ending)]


def complete_epoch(record: Record) -> int:
    """An early one. An incomplete epoch has no findings to alter, and any may be so on a busy machine."""
    return next(epoch for each in answers(record, "/latest") if (epoch := json.loads(each.body)["epoch"]) > 1)


def edited(body: bytes, **fields: Any) -> bytes:
    return json.dumps(json.loads(body) | fields).encode()


def flip(route: str, at: int) -> Callable[[Record], None]:
    def plant(record: Record) -> None:
        exchange = answers(record, f"/{complete_epoch(record)}/{route}")[-1]
        body = bytearray(exchange.body)
        body[at] ^= 1
        exchange.body = bytes(body)

    return plant


def misprint(*words: str, old: bytes, new: bytes) -> Callable[[Record], None]:
    def plant(record: Record) -> None:
        command = next(each for each in record.commands if each.words[: len(words)] == [*words] and old in each.output)
        command.output = command.output.replace(old, new)

    return plant


def misserve(ending: str, old: bytes, new: bytes) -> Callable[[Record], None]:
    def plant(record: Record) -> None:
        found = answers(record, ending, old)
        exchange = found[len(found) // 2]
        record.exchanges.append(replace(exchange, body=exchange.body.replace(old, new)))

    return plant


def misdownload(record: Record) -> None:
    for command in record.commands:
        if command.client == "far auditor" and command.option("--node"):
            command.output = command.output.replace(b"DE", b"FR")


def seal_alone(record: Record) -> None:
    start = record.noted("start")[0].start
    record.notes.append(Event("apart", [], {"sides": [["n1"]], "since": start}, record.faults[0].start))


def leak_a_beacon(record: Record) -> None:
    exchange = answers(record, f"/epochs/{complete_epoch(record)}")[-1]
    exchange.body = edited(exchange.body, final=False)


def call_all_well(record: Record) -> None:
    for note in record.noted("status"):
        note.details["status"] = 0


def call_a_refused_report_saved(record: Record) -> None:
    exchange = answers(record, "/reports", b'"refused"')[-1]
    exchange.body = edited(exchange.body, state="saved")


def forget_a_saved_report(record: Record) -> None:
    saved = [each for each in answers(record, "", b'"saved"') if not each.request][0]
    record.exchanges.append(replace(saved, sent=saved.got + 1, got=saved.got + 2, status=202))


def merge_late_reports(record: Record) -> None:
    for note in record.noted("report"):
        note.start += 2 * record.epoch_s


def lose_a_block(record: Record) -> None:
    path = f"/{complete_epoch(record)}/block"
    record.exchanges = [each for each in record.exchanges if not each.path.endswith(path)]


def serve_an_old_latest_after_a_restart(record: Record) -> None:
    """Of a node that clients ask, which a second machine is not."""
    latest = list(answers(record, "/latest"))
    asked = {each.node for each in latest}
    start = next(each for each in reversed(record.noted("start")) if each.nodes[0] in asked)
    first, *later = (each for each in latest if each.node == start.nodes[0])
    exchange = next(each for each in later if each.sent > start.start)
    exchange.body = edited(first.body, age_ms=round(exchange.got * 1000) - json.loads(first.body)["closed_at_ms"])


def serve_another_table(record: Record) -> None:
    exchange = answers(record, "/held/statement")[0]
    record.exchanges.append(replace(exchange, body=exchange.body[:-1] + bytes([exchange.body[-1] ^ 1])))


def after_the_last_table(**answer: Any) -> Callable[[Record], None]:
    """The store answers again, by default with the first table that any served."""

    def plant(record: Record) -> None:
        first, *_, last = answers(record, "/held/statement")
        record.exchanges.append(replace(replace(last, sent=last.got + 1, got=last.got + 2, body=first.body), **answer))

    return plant


def lose_a_tables_block(record: Record) -> None:
    epoch = verify.decode(verify.Statement, answers(record, "/held/statement")[0].body).epoch
    record.exchanges = [each for each in record.exchanges if not each.path.endswith(f"/{epoch}/block")]


def hide_an_age(record: Record) -> None:
    exchange = answers(record, "/latest")[-1]
    exchange.body = edited(exchange.body, age_ms=-1000)


def vote_from_two_stores(record: Record) -> None:
    record.exchanges += [replace(each, store=-1) for each in answers(record, "/status")[-50:]]


def raise_a_false_alarm(record: Record) -> None:
    exchange = answers(record, "/relays", b"runs_elsewhere")[0]
    exchange.body = exchange.body.replace(b'"runs_elsewhere":false', b'"runs_elsewhere":true')


def verify_a_liar(record: Record) -> None:
    record.liars.add("n1r0")


def roll_fetch_back(record: Record) -> None:
    first, *_, last = (each for each in record.commands if each.client == "hourly" and each.status == 0)
    last.output = first.output


def keep_an_expired_list(record: Record) -> None:
    notes = record.noted("followed")
    first = next(note.details["text"] for note in notes if b"supported" in note.details["text"])
    for note in notes:
        note.details["text"] = first


def prolong_a_list(record: Record) -> None:
    for note in record.noted("followed"):
        note.details["text"] = edited(note.details["text"], valid_until="2999-01-01T00:00:00Z")


def silence_watch(record: Record) -> None:
    for note in record.noted("watched"):
        del note.details["messages"][1:]


PLANTS: Plants = {
    "No fork: one sealed statement an epoch": flip("seal", 40),
    "No fork: a quorum finalized the sealed block": flip("decision", -1),
    "No fork: blocks are sealed, valid and chained": flip("block", 400),
    "No fork: a side without a quorum seals nothing": seal_alone,
    "Identical: verdicts are the sealed ones": flip("verdict", -3),
    "Identical: states are the sealed ones": flip("state", -3),
    "Identical: clients' files are the sealed ones": flip("update", -9),
    "Identical: an export recomputes to the sealed verdict": misprint("recompute", old=b"DE", new=b"FR"),
    "Identical: a download recomputes to the sealed verdict": misdownload,
    "Identical: every node tells the same partners": misserve("partners?relay=n1r0", b"10.0.2.1", b"10.0.2.2"),
    "Identical: every node tells the same groups": misserve("/groups.json", b"member", b"dissenter"),
    "Identical: every node tells the same alarms": misserve("/alarms.json", b"[]", b"[{}]"),
    "Identical: a verdict's text is the sealed one, filtered": misserve("country=AU", b'"AU"', b'"DE"'),
    "Beacon: only a sealed epoch tells its own": leak_a_beacon,
    "history: round trips are the block's": misserve("/round-trips.json", b"n1r0", b"n1r1"),
    "status: its relays' findings are the sealed ones": misserve("/relays", b'"verified"', b'"not-verified"'),
    "status: in a calm it fails just if a relay does": call_all_well,
    "Saved: the receipt and the block prove it": call_a_refused_report_saved,
    "Saved: no store forgets a seal or a fate": forget_a_saved_report,
    "Saved: every epoch's block survives": lose_a_block,
    "Refused: a report sent after the cutoff is in no block": merge_late_reports,
    "Latest: a node that returns serves no old one": serve_an_old_latest_after_a_restart,
    "Identical: a table is that of the epoch's one seal": serve_another_table,
    "Latest: no table goes back, on any route": after_the_last_table(),
    "Latest: a store that had a table still serves one": after_the_last_table(status=404, body=b""),
    "Saved: a table that was served has its block in the end": lose_a_tables_block,
    "Timely: a verdict has its true age": hide_an_age,
    "Tickets: one store a seat and epoch says that it votes": vote_from_two_stores,
    "Tickets: no alarm without another machine": raise_a_false_alarm,
    "Accurate: no false claim is verified": verify_a_liar,
    "fetch: it never goes back": roll_fetch_back,
    "fetch: it prints a valid sealed verdict": misprint("fetch", old=b"10.0.1.1", new=b"10.0.1.2"),
    "fetch --follow: it withdraws an expired list": keep_an_expired_list,
    "fetch --follow: its file states the sealed expiry": prolong_a_list,
    "watch: it tells of every change": silence_watch,
    "explain: its findings are the sealed ones": misprint("explain", old=b"supported", new=b"offline"),
    "history: a relay's past is the sealed one": misprint("history", "relay", old=b"supported", new=b"offline"),
}


def main(plants: Plants) -> None:
    """Each plant gets a process, and so its own copy of the record."""
    global violations_with  # The pool finds it by its name.
    record = Record.load(Path(sys.argv[1]))

    def violations_with(promise: str | None) -> dict[str, int]:
        if promise:
            plants[promise](record)
        return {name: len(found) for name, found in check(record).violations.items()}

    with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        before, *after = pool.map(violations_with, [None, *plants], chunksize=1)
    missed = [name for name, now in zip(plants, after, strict=True) if now.get(name, 0) <= before.get(name, 0)]
    print(f"The checker caught {len(plants) - len(missed)} of {len(plants)} planted violations.", *missed, sep="\n")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main(PLANTS)
