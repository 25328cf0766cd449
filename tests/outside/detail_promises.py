"""The promises about single fields of blocks, verdicts and HTTP answers, and about what a store goes on serving."""

import math
import re
import struct
from collections import Counter, defaultdict
from itertools import accumulate

import verify
from record import NETWORK_SIZE
from route_promises import answers, times_in
from sealed import Sealed, parsed

STAGES = {"open": 0, "closed": 1, "decided": 2}
LONG_TAGS = b"\x81\0"
TIGHT = b"\x82\0"


def shortest(r: verify.Reader) -> list[int]:
    if r.unsigned(1) == 0:
        return r.runs()
    return [8 * at + bit for at, byte in enumerate(r.counted()) for bit in range(8) if byte >> bit & 1]


def change_names(r: verify.Reader, has_long_tags: bool) -> list[tuple[int, bytes]]:
    """Each is a slot and a tag. Beside version 4's long tags, a slot is written as the step from the last."""
    if not has_long_tags:
        return r.many(lambda r: (r.unsigned(), r.raw(8)))
    names = r.many(lambda r: (r.count(), r.raw(16)))
    return list(zip(accumulate(step for step, _ in names), (tag for _, tag in names), strict=True))


def tight(r: verify.Reader) -> list[int]:
    runs = r.count()
    if not runs:
        return []
    widths = r.unsigned(1), r.unsigned(1)
    bits = (byte >> bit & 1 for byte in r.counted() for bit in range(8))
    edges = [-1]
    for width in widths * runs:
        high = next(zeros for zeros, bit in enumerate(bits) if bit)
        edges.append(edges[-1] + 1 + (high << width) + sum(next(bits) << place for place in range(width)))
    return [number for first, end in zip(edges[1::2], edges[2::2], strict=True) for number in range(first, end)]


def tickets_and_names(part: bytes) -> tuple[list[int], list[tuple[int, bytes]]]:
    form, r = part[8:10], verify.Reader(part[10:])
    if form != TIGHT:
        return [shortest(r) for _ in range(3)][2], change_names(r, has_long_tags=form == LONG_TAGS)
    tickets = [tight(r) for _ in range(3)][2]
    r.raw(5)
    plain = [(slot, tag.to_bytes(16, "little")) for tag in range(3) for slot in tight(r)]
    return tickets, plain + [(slot, r.raw(16)) for slot in tight(r)]


def partners_in(report: bytes) -> int:
    return verify.Reader(report[10:]).count()


def completes(report: bytes, rules: int) -> bool:
    """Whether it counts toward a complete epoch."""
    (answered, in_vain), partners = times_in(report), partners_in(report)
    return 4 * answered >= partners > 0 and (rules < 6 or 5 * (answered + in_vain) >= 2 * partners)


def km_between(lat: float, lon: float, other_lat: float, other_lon: float) -> float:
    a, b, apart = math.radians(lat), math.radians(other_lat), math.radians(lon - other_lon)
    return 6371 * math.acos(min(1, math.sin(a) * math.sin(b) + math.cos(a) * math.cos(b) * math.cos(apart)))


def blocks(log: Sealed) -> None:
    expect, length = log.results.expect, 1000 * log.record.epoch_s
    for epoch, block in log.blocks.items():
        header, statement, story = block.header, log.statements[epoch], f"epoch {epoch}"
        seats = len(log.checkpoint(epoch).committee)
        times = sorted(struct.unpack_from("<q", part)[0] for part in block.lists.values())
        expect(
            "Timely: the cutoff is the lists' median",
            times[(len(times) - 1) // 2] <= header.cutoff <= times[len(times) // 2],
            story,
        )
        nearest = header.next_close - length
        holds = abs(nearest - header.cutoff) <= length / 2 and (nearest - log.statements[0].closed_at) % length == 0
        expect("Timely: the next close is an epoch after the nearest whole one", holds, story)
        if log.before(epoch) in log.blocks:
            due = log.blocks[log.before(epoch)].header.next_close
            expect("Timely: age counts from the close that was due", statement.closed_at == min(due, nearest), story)
        answering = sum(completes(each, log.rules.get(epoch, 5)) for each in block.reports.values())
        # From version 5 on, joiners count only after some time. No route says which relays those are.
        joiners = max(0, header.relays - log.blocks[0].header.relays) if log.rules.get(epoch, 5) >= 5 else 0
        surplus = 2 * answering - (header.relays - joiners)
        holds = surplus > 0 if statement.complete else surplus <= 2 * joiners
        expect("Complete: complete just if over half report answers", holds, f"{story}: {answering} of {header.relays}")
        tickets, changes = Counter(), Counter()
        for part in block.lists.values():
            its_tickets, its_names = tickets_and_names(part)
            tickets.update(its_tickets)
            changes.update(its_names)
        named = {slot for slot, count in tickets.items() if count > (seats - 1) // 3}
        reclaims = {slot for slot, part in block.nonces.items() if part[0] % 4 == 3}
        expect(
            "Lists: tickets are those that f+1 lists name, and reclaims", set(block.nonces) == named | reclaims, story
        )
        named = {slot for (slot, _), count in changes.items() if count > (seats - 1) // 3}
        expect("Lists: changes are those that f+1 lists name", set(block.changes) == named, story)
        if epoch + 1 in log.blocks and not block.changes and epoch in log.verdicts and epoch + 1 in log.verdicts:
            expect(
                "Roster: nobody joins but by a change",
                log.verdicts[epoch + 1].keys() <= log.verdicts[epoch].keys(),
                story,
            )
    for epoch, exchange in answers(log, "/verdict"):
        if epoch in log.statements and not log.statements[epoch].complete:
            expect(
                "Complete: an incomplete epoch has an empty verdict",
                not verify.decode(verify.Verdict, exchange.body).rows,
                str(exchange),
            )


def committees(log: Sealed) -> None:
    """Where the pool needed no filling, and all relays are founders that were always listed."""
    for term in (term for start, term in log.terms.items() if start and start not in log.restarts):
        last = term.term_start - 2
        if last in log.verdicts and last in log.blocks and len(log.record.noted("directory")) == 1:
            ids, block = list(log.verdicts[last]), log.blocks[last]
            if 4 * len(block.reports) >= 3 * len(ids) + 4:
                holds = {log.record.keys[key.hex()] for key in term.committee} <= {
                    ids[place] for place in block.reports
                }
                log.results.expect("Roster: a committee is of relays that reported", holds, f"epoch {term.term_start}")


def fields(log: Sealed) -> None:
    expect = log.results.expect
    complete = {epoch for epoch, statement in log.statements.items() if statement.complete}
    for epoch, rows in log.verdicts.items():
        earlier = complete & log.line_to(epoch) - {epoch}
        before = log.verdicts.get(max(earlier)) if earlier else {}
        for relay, row in rows.items():
            story, is_verified = f"epoch {epoch}: {row}", row["status"] == "verified"
            holds = is_verified == (row["reason"] == "supported")
            holds &= (row["status"] == "rejected") == (row["reason"] in ("contradicted", "outside-country"))
            expect("Fields: status and reason go together", holds, story)
            expect("Fields: within_km is 250, 500, 1,000 or empty", row["within_km"] in (250, 500, 1000, None), story)
            holds = 0 <= float(row["score"]) <= 1
            if is_verified and row["lat"] is not None:
                off = km_between(row["lat"], row["lon"], row["claimed_lat"], row["claimed_lon"]) - 1
                holds &= off <= row["radius_km"] and off <= (row["within_km"] or math.inf)
            expect("Fields: score, estimate and radius fit the claim", holds, story)
            if before is not None:
                old = before.get(relay, {})
                since = None if not is_verified else old["since"] if old.get("status") == "verified" else epoch
                has_changed = any(
                    each.details.get("relay") == relay for each in log.record.faults if each.kind == "moved key"
                )
                expect(
                    "Fields: `since` is the start of the unbroken run",
                    row["since"] == since or has_changed,
                    f"{story}, not {since}",
                )
    for _, exchange in answers(log, "/partners"):
        partners = [each["relay"] for each in parsed(exchange.body)["partners"]]
        holds = len(set(partners)) == len(partners) <= 160 and parsed(exchange.body)["relay"] not in partners
        expect("Beacon: partners are distinct, and at most 160", holds, str(exchange))


def gauge(log: Sealed) -> None:
    """Nodes of release 0.4.0 count the directory's rows instead."""
    is_old = min(log.rules.values(), default=5) < 5
    last_released = max((each.got for each in log.record.exchanges if each.is_released and is_old), default=0)
    sizes = {NETWORK_SIZE, *(len(note.details["listed"]) for note in log.record.noted("directory"))}
    for epoch, size in log.sizes.items():
        holds = size == NETWORK_SIZE if log.close(epoch) > last_released + log.record.epoch_s else size in sizes
        log.results.expect("Fields: directory_size is what the directory states", holds, f"epoch {epoch}: {size}")


def summaries(log: Sealed) -> None:
    record, expect = log.record, log.results.expect
    starts = defaultdict(list)
    for note in record.noted("start"):
        starts[note.nodes[0]].append(note.start)
    for epoch, statement in log.statements.items():
        last = {}
        for exchange in log.answers[str(epoch)]:
            summary = parsed(exchange.body)
            if (earlier := last.get(exchange.store)) and earlier.got < exchange.sent:
                old = parsed(earlier.body)
                is_one_run = not any(earlier.sent < at < exchange.got for at in starts[exchange.node])
                holds = summary["final"] >= old["final"]
                holds &= not is_one_run or STAGES.get(summary["state"], 3) >= STAGES.get(old["state"], 3)
                expect(
                    "HTTP: an epoch's state never goes back", holds, f"{exchange}: {old['state']}, {summary['state']}"
                )
            last[exchange.store] = exchange
            if summary["late"] is not None and epoch + 1 in log.blocks:
                header = log.blocks[epoch + 1].header
                holds = summary["late"] == header.previous_was_late and exchange.got > header.cutoff / 1000
                expect("HTTP: `late` is what the next block records", holds, str(exchange))
        if epoch + 1 in log.blocks:
            sealed = [at for each in log.answers[str(epoch)] if (at := parsed(each.body)["sealed_at_ms"])]
            due = statement.closed_at + 1000 * record.deadline_s
            was_late = log.blocks[epoch + 1].header.previous_was_late
            if epoch in log.blocks and log.blocks[epoch].header.cutoff > due:
                expect("HTTP: an epoch that missed the deadline is logged as late", was_late, f"epoch {epoch}")
            elif sealed and log.is_calm(epoch, 0):
                expect("HTTP: a calm epoch is not logged as late", not was_late, f"epoch {epoch}")


def held(log: Sealed) -> None:
    """A store that began empty and skipped to an orphan has no other verdict, until it shows one."""
    expect, shown = log.results.expect, {}
    without_others = {note.details["store"] for note in log.record.noted("empty store")}
    for exchange in sorted(log.record.exchanges, key=lambda each: each.got):
        if exchange.status >= 400 and exchange.body:
            error = parsed(exchange.body)
            expect(
                "HTTP: an error has a field and a cause",
                set(error.get("error", ())) == {"field", "cause"},
                str(exchange),
            )
        if exchange.path in ("/v1/epochs/held", "/v1/epochs/latest") and not exchange.is_released:
            epoch = parsed(exchange.body).get("epoch", -1)
            if exchange.store in shown and (exchange.status != 503 or exchange.path.endswith("held")):
                holds = log.may_follow(shown[exchange.store], epoch)
                holds |= epoch < 0 and shown[exchange.store] in log.orphans and exchange.store in without_others
                expect(
                    "Latest: a store that had a verdict still serves one", holds, f"{exchange} {exchange.body[:99]!r}"
                )
            if exchange.status == 200:
                shown[exchange.store] = epoch
        if exchange.status == 200 and (named := re.fullmatch(r"/v1/epochs/(\d+)/verdict", exchange.path)):
            if int(named[1]) in log.line & log.verdicts.keys():
                without_others.discard(exchange.store)
        elif shown.get(exchange.store) in log.line:
            without_others.discard(exchange.store)


def public(log: Sealed) -> None:
    expect = log.results.expect
    for note in log.record.noted("public"):
        path, status, headers, body = (note.details[name] for name in ("path", "status", "headers", "body"))
        if "epochs" not in path or "partners" in path:
            expect("HTTP: the public listener hides other routes", status in (404, 429, 503), path)
        elif status == 200 and (statement := log.statements.get(int(headers.get("driftway-epoch", 0)))):
            holds = "etag" in headers and int(headers["cache-control"].split("=")[1]) <= 30
            holds &= int(headers.get("driftway-closed-at-ms", 0)) == statement.closed_at
            if path.endswith("/verdict"):
                holds &= verify.digest("verdict", body) == statement.verdict
            elif not path.endswith(".csv"):
                holds &= verify.Statement(verify.Reader(body)).hash == statement.hash
            expect("HTTP: a public file is the sealed one that its headers name", holds, f"{note.nodes} {path}")


def stores(log: Sealed) -> None:
    record, expect = log.record, log.results.expect
    for each in record.commands:
        if (
            each.client == "examiner"
            and each.status == 0
            and (statement := log.statements.get(int(each.option("--epoch"))))
        ):
            expect(
                "Identical: a running node's folder recomputes",
                verify.digest("verdict", each.output) == statement.verdict,
                str(each),
            )
    first_served = {}
    for epoch in log.verdicts:
        for exchange in log.answers[f"{epoch}/verdict"]:
            first_served.setdefault((exchange.store, epoch), exchange.got)
    starts = record.noted("start")
    for each in record.commands:
        if (
            each.words[:2] != ["history", "relay"]
            or each.status != 0
            or not record.is_calm(each.sent - 2 * record.epoch_s, each.got)
        ):
            continue
        node = "n" + each.option("--node").split(".")[2]
        store = [note for note in starts if note.nodes == [node] and note.start < each.sent][-1].details["store"]
        for row in parsed(each.output)["rows"]:
            for epoch in range(row["first_epoch"], row["last_epoch"] + 1):
                if first_served.get((store, epoch), math.inf) < each.sent - 2 * record.epoch_s:
                    expect(
                        "history: a node remembers each verdict that it held",
                        row["status"] != "not-kept",
                        f"{each}: epoch {epoch}",
                    )


def second_machines(log: Sealed) -> None:
    record = log.record
    real = [fault for fault in record.faults if fault.kind != "recovering" and (fault.nodes or fault.details)]
    for fault in real:
        if fault.kind != "second machine" or len(fault.nodes) != 2:
            continue
        for exchange in log.answers["status"]:
            if exchange.node == fault.nodes[0] and fault.start < exchange.sent < fault.end:
                if not any(
                    each is not fault and each.start < exchange.got and each.end > fault.start - 3 * record.epoch_s
                    for each in real
                ):
                    status = parsed(exchange.body)
                    story = f"{exchange}, in epoch {status['epoch']}: {status['abstains_because'][:40]}"
                    log.results.expect(
                        "Tickets: a second machine takes no seat from a running one",
                        not status["abstains_because"],
                        story,
                    )
    for note in record.noted("removable"):
        log.results.expect("Roster: a replaced key becomes safe to remove", note.details["said"], str(note))


PROMISES = (blocks, committees, fields, gauge, summaries, held, public, stores, second_machines)
