"""What is promised of restarts, beyond the valid records and the one line that sealed.py demands."""

import csv
import math

from record import MAINTAINERS
from sealed import Sealed, parsed


def gaps(log: Sealed) -> None:
    expect = log.results.expect
    shown = {parsed(each.body)["epoch"] for each in log.answers["status"]}
    for first, restart in log.restarts.items():
        beyond = [epoch for epoch in [*log.statements, *log.unsealed] if restart.stalled < epoch < first]
        # Epochs that other records opened may be there too, but none after them.
        opened = {each.stalled + 1 for each in log.restarts.values()} | log.restarts.keys()
        beyond += [epoch - 1 for epoch in shown - opened if restart.stalled + 1 < epoch < first]
        story = f"the restart from {restart.stalled} to {first} has {beyond} in its gap"
        expect("No fork: a replaced committee seals at most one more epoch", not beyond, story)
    for epoch in log.orphans:
        expect("No fork: an orphan follows an epoch of the line", log.before(epoch) in log.line, f"epoch {epoch}")


def passes_with_excuses(log: Sealed, side: set[str], epoch: int) -> bool:
    """Whether these relays may decide the epoch after this one. The silent beyond 30% are excused, up to 10%, and then
    none of the longest silent counts for itself."""
    ids = list(log.verdicts[min(log.verdicts)])  # By their places.
    blocks = [log.blocks[each] for each in sorted(log.line_to(epoch) - {epoch}) if each in log.blocks]
    last_report = [
        max((at for at, each in enumerate(blocks) if place in each.reports), default=-1) for place in range(len(ids))
    ]
    attended = sorted(last_report)[len(ids) // 2]
    silent = sorted((place for place, at in enumerate(last_report) if at < attended), key=last_report.__getitem__)
    without_excuse = 3 * len(ids) // 10
    excused = min(max(len(silent) - without_excuse, 0), len(ids) // 10)
    away = {ids[place] for place in silent[: without_excuse + excused]}
    return 5 * (len(side - away) + excused) >= 3 * len(ids)


def gate(log: Sealed) -> None:
    """While the roster is the founders'. The epoch that was open at the cut may have its pledges already."""
    editions = log.record.noted("directory")
    for apart in log.record.noted("apart"):
        if len(editions) > 1 and editions[1].start < apart.start:
            continue
        if any(each.kind == "second machine" and each.start < apart.start for each in log.record.faults):
            continue
        for side in apart.details["sides"]:
            keys = {key for note in log.record.noted("start") if note.nodes[0] in side for key in note.details["keys"]}
            if 5 * len(keys) >= 3 * len(editions[0].details["listed"]):
                continue
            statuses = [(each.got, parsed(each.body)) for each in log.answers["status"] if each.node in side]
            furthest = max((status["epoch"] for at, status in statuses if at < apart.start), default=0)
            # Polls come late, so the epoch may have opened a little before any showed it.
            at_the_cut = sum(at < apart.details["since"] + 1 for at in log.first_seen.values())
            if passes_with_excuses(log, {log.record.keys[key] for key in keys}, at_the_cut):
                continue
            if log.rules.get(at_the_cut + 1, log.rules.get(at_the_cut, 0)) >= 5:
                holds = len(log.line_to(furthest) - log.line_to(at_the_cut) - log.restarts.keys()) <= 1
                story = f"{side} went from {at_the_cut} to {furthest}"
                log.results.expect("No fork: a side with under 60% seals at most one epoch", holds, story)


def who_starts(log: Sealed) -> None:
    commands = log.record.noted("restart")
    for exchange in log.distinct("status"):
        if endorsed := (parsed(exchange.body).get("restart") or {}).get("endorsed"):
            earlier = (note for note in commands if note.details["asked"] < exchange.got)
            askers = {note.nodes[0] for note in earlier if endorsed["hash"] in note.details["says"]}
            holds = exchange.node in askers or len(askers.intersection(MAINTAINERS)) >= 2
            log.results.expect(
                "Restart: only its operator or most maintainers make a node endorse", holds, str(exchange)
            )


def promises_last(log: Sealed) -> None:
    floors: dict[int, tuple[int, float]] = {}
    followed: dict[int, tuple[range, float]] = {}
    for exchange in sorted(log.answers["status"] + log.answers["latest"] + log.answers["held"], key=lambda e: e.got):
        answer = parsed(exchange.body)
        if exchange.path != "/v1/status":
            gap, since = followed.get(exchange.store, (range(0), math.inf))
            if since < exchange.sent:
                log.results.expect("Restart: an orphan is not the latest", answer["epoch"] not in gap, str(exchange))
        elif restart := answer.get("restart"):
            floor, since = floors.get(exchange.store, (0, math.inf))
            if floor and since < exchange.sent:
                log.results.expect(
                    "Restart: no store forgets its floor", restart["pledges_from"] >= floor, str(exchange)
                )
            if restart["pledges_from"] > floor:
                floors[exchange.store] = restart["pledges_from"], exchange.got
            if last := restart["last"]:
                gap = range(last["base"] + 1, last["first_epoch"])
                if gap != followed.get(exchange.store, (None,))[0]:
                    followed[exchange.store] = gap, exchange.got
                known = log.restarts.get(last["first_epoch"])
                holds = known and known.hash.hex() == last["hash"]
                log.results.expect("Restart: status names a valid record", holds, str(exchange))


def recovery(log: Sealed) -> None:
    record, expect = log.record, log.results.expect
    for note in record.noted("commanded"):
        for node in note.details["survivors"]:
            served = (each for each in log.answers["latest"] if each.node == node)
            at = min(
                (each.got for each in served if parsed(each.body)["epoch"] > note.details["stalled"]), default=math.inf
            )
            epochs = (at - note.start) / record.epoch_s
            expect("Restart: a verdict comes within two epochs of the command", epochs <= 2, f"{node}: {epochs:.2f}")
            log.results.figures["Epochs from the command to a node's verdict"].append(epochs)
    for note in record.noted("seen through"):
        holds = note.details["is_through"] and note.details["commands"] <= 1
        expect("Restart: after the faults, one command is enough", holds, str(note))
    for note in record.noted("borne"):
        expect("Recovery: a whole committee goes on with no command", note.details["has_gone_on"], str(note))
    for note in record.noted("doubled"):
        orphan = log.blocks.get(note.details["epoch"]) if note.details["epoch"] in log.orphans else None
        holds = orphan and len(orphan.nonces) >= note.details["relays"]
        expect("Record: the scenario hit its moment", holds, "no orphan names the doubles' tickets")
    for note in record.noted("unlisted"):
        expect("Restart: unlisting the dead brings the pledges back to 80%", note.details["has_slack"], str(note))
    for note in record.noted("restart"):
        expect("Commands: none crashes", note.details["status"] in (0, 1, 2), str(note))
    for note in record.noted("second client"):
        printed = {row.get("id"): row.get("reason") for row in csv.DictReader(note.details["says"].splitlines())}
        recent = [rows for epoch, rows in log.verdicts.items() if epoch >= log.newest(note.details["asked"] - 1)]
        holds = any(printed == {relay: row["reason"] for relay, row in rows.items()} for rows in recent)
        expect("Restart: a client that knows only the manual follows it", holds, str(note))


PROMISES = (gaps, gate, who_starts, promises_last, recovery)
