"""What is promised of the commands. Each answer is held against the sealed verdicts."""

import json
import math
import re
import signal
from collections import Counter
from datetime import datetime
from itertools import repeat
from typing import Any

import verify
from ledger import prints_sealed
from record import Command
from sealed import Rows, Sealed, parsed

REFUSAL_ID = "0" * 40


def commands(log: Sealed, *words: str) -> list[Command]:
    """Those that succeeded."""
    return [each for each in log.record.commands if each.status == 0 and tuple(each.words[: len(words)]) == words]


def lists_sealed(printed: list[Any], rows: Rows, with_all: bool, is_released: bool = False) -> bool:
    wanted = [row for row in rows.values() if with_all or row["status"] == "verified"]
    return len(printed) == len(wanted) and all(map(prints_sealed, printed, wanted, repeat(is_released)))


def availability(log: Sealed) -> None:
    for each in log.record.commands:
        log.results.expect("Commands: none crashes", each.status in (0, 1, 2, None), str(each))
        fails_closed = each.client == "released" and any(log.first_seen[e - 1] < each.got for e in log.restarts)
        if log.record.is_calm(each.sent - 2 * log.record.epoch_s, each.got) and not fails_closed:
            named = [int(epoch) for epoch in map(each.option, ("--epoch", "--to")) if epoch]
            is_answerable = all(
                epoch in log.statements
                if each.words[0] == "export"
                else epoch in log.verdicts and log.is_calm(epoch, 0)
                for epoch in named
            )
            if relay := each.option("--relay"):  # It may have been evicted.
                is_answerable &= all(relay in log.verdicts.get(epoch, {relay}) for epoch in named)
            if is_answerable and "changes" not in each.words and all(log.first_seen[e] < each.sent - 1 for e in named):
                log.results.expect("Commands: none fails in a calm", each.status == 0, str(each))
    for each in log.record.exchanges:
        log.results.expect(
            "Commands: no route fails", each.status in (200, 202, 404, 429, 503), f"{each} {each.body[:99]!r}"
        )


def fetch(log: Sealed) -> None:
    shown: dict[str, int] = {}
    for each in commands(log, "fetch"):
        printed = parsed(each.output)
        epoch = printed["epoch"]
        log.results.expect("fetch: it never goes back", epoch >= shown.get(each.client, 0), str(each))
        shown[each.client] = epoch
        if epoch not in log.statements:
            continue
        rows = log.verdicts.get(epoch, {})
        expiry = log.statements[epoch].valid_until / 1000
        is_valid = each.sent <= expiry + 3600 * int(each.option("--allow-expired") or 0)
        if each.option("--allow-expired"):
            holds = each.sent - expiry - 1 <= printed["expired_for_s"] <= max(0, each.got - expiry + 1)
            log.results.expect("fetch: an expired verdict has its age", holds, str(each))
        if each.client != "released":
            shares: Counter[str] = Counter()
            for row in printed["relays"]:
                shares[row["address"].rpartition(".")[0]] += row["weight"]
            holds = all(abs(share - 1) < 0.001 for share in shares.values())
            log.results.expect("fetch: each block of addresses weighs 1", holds, str(each))
        holds = is_valid and lists_sealed(printed["relays"], rows, "--all" in each.words, each.client == "released")
        log.results.expect("fetch: it prints a valid sealed verdict", holds, str(each))
        if log.record.is_calm(each.sent - 2 * log.record.epoch_s, each.got):
            holds = epoch >= log.newest(each.sent - log.record.deadline_s)
            log.results.expect("fetch: in a calm it prints the current one", holds, str(each))


def follow(log: Sealed) -> None:
    record, expect, shown = log.record, log.results.expect, 0
    for note in record.noted("followed"):
        read_at, story = note.details["read_at"], f"at {note.start:.2f}"
        try:
            printed = parsed(note.details["text"])
        except json.JSONDecodeError:
            expect("fetch --follow: its file is a sealed verdict or the refusal", False, story)
            continue
        is_refusal = printed["relays"][0]["id"] == REFUSAL_ID
        epoch = 0 if is_refusal else printed["epoch"]
        story += f", of epoch {epoch}"
        running_s = read_at - note.details["started"]
        if running_s > record.epoch_s and record.is_calm(read_at - 3 * record.epoch_s, read_at):
            expect("fetch --follow: in a calm its file is fresh", epoch >= log.newest(read_at - record.epoch_s), story)
        if not is_refusal and epoch in log.statements:
            holds = lists_sealed(printed["relays"], log.verdicts.get(epoch, {}), with_all=False)
            expect("fetch --follow: its file is a sealed verdict or the refusal", holds, story)
            expect("fetch --follow: it never goes back", epoch >= shown, story)
            shown = epoch
            stated = datetime.fromisoformat(printed["valid_until"]).timestamp()
            holds = stated == log.statements[epoch].valid_until // 1000
            expect("fetch --follow: its file states the sealed expiry", holds, story)
            if running_s > 2:
                is_valid = read_at - 1 <= log.statements[epoch].valid_until / 1000
                expect("fetch --follow: it withdraws an expired list", is_valid, story)


def watch(log: Sealed) -> None:
    expect = log.results.expect
    for note in log.record.noted("watched"):
        name, messages = note.nodes[0], note.details["messages"]
        distinct = list({message["id"]: message for message in messages}.values())
        stops = [each for each in log.record.noted("client stopped") if each.nodes == [name]]
        kills = sum(each.details["how"] == signal.SIGKILL for each in stops)
        expect("watch: only a kill repeats a message", len(messages) - len(distinct) <= kills, name)
        gaps = re.findall(r"between epochs (\d+) and (\d+) cannot be had", note.details["log"])
        admitted = {epoch for after, before in gaps for epoch in range(int(after) + 1, int(before))}
        settled = sorted(log.verdicts.keys() - admitted - log.orphans)[:-2]
        for relay in note.details["relays"]:
            told = [each for message in distinct for each in message["relays"] if each["id"] == relay]
            for place, each in enumerate(told):
                story = f"{name}: {each}"
                expect("watch: losses and returns alternate", each["event"] == ("lost", "regained")[place % 2], story)
                if each["epoch"] in log.statements:
                    row = log.verdicts.get(each["epoch"], {}).get(relay, {"reason": "not-enrolled", "status": None})
                    is_inferred = each["reason"] == "in-a-missed-verdict" and each["epoch"] in admitted
                    holds = (is_inferred or row["reason"] == each["reason"]) and (row["status"] == "verified") == (
                        place % 2 == 1
                    )
                    expect("watch: it tells what the verdict says", holds, story)
            is_verified = [log.verdicts[epoch].get(relay, {}).get("status") == "verified" for epoch in settled]
            for place, epoch in list(enumerate(settled))[2:]:
                # Without --at-once, a change that is undone in the next verdict need not be told.
                if name == "watch-at-once" or is_verified[place] == is_verified[place - 1]:
                    believed = sum(each["epoch"] <= epoch for each in told) % 2 == 0
                    story = f"{name}: {relay} in epoch {epoch}"
                    expect("watch: it tells of every change", believed == is_verified[place], story)


def explain(log: Sealed) -> None:
    for each in commands(log, "explain"):
        answer, relay = parsed(each.output), each.words[1]
        epoch = answer["epoch"]
        if epoch not in log.statements:
            continue
        past = {number: log.verdicts[number].get(relay, {}) for number in log.verdicts.keys() & log.line_to(epoch)}
        row = past.get(epoch, {})
        holds = (answer["finding"] or {}).get("reason") == row.get("reason") and each.option("--epoch") in (
            None,
            str(epoch),
        )
        holds &= all(past.get(line["epoch"], {}).get("reason") == line["reason"] for line in answer["history"])
        log.results.expect("explain: its findings are the sealed ones", holds, str(each))
        if spell := answer["spell"]:
            holds = all(past[number].get("status") == row.get("status") for number in past if number >= spell["since"])
            before = past.get(max((number for number in past if number < spell["since"]), default=0), {})
            holds &= spell["before"] == "not-kept" or before.get("status") != row.get("status")
            log.results.expect("explain: it says since when", holds, f"{each}: {spell}")


def change_between(old: dict[str, Any] | None, new: dict[str, Any] | None) -> str | None:
    if not old or not new:
        return "left" if old else "joined"
    if (old["status"] == "verified") != (new["status"] == "verified"):
        return "lost" if old["status"] == "verified" else "gained"
    return "new-reason" if old["reason"] != new["reason"] else "new-basis" if old["basis"] != new["basis"] else None


def history(log: Sealed) -> None:
    expect = log.results.expect
    for each in commands(log, "history", "relay"):
        answer = parsed(each.output)
        epochs = [(e, row) for row in answer["rows"] for e in range(row["first_epoch"], row["last_epoch"] + 1)]
        period = range(answer["first_epoch"], answer["last_epoch"] + 1) if "first_epoch" in answer else []
        expect("history: a relay's rows cover the period", [e for e, _ in epochs] == list(period), str(each))
        for epoch, row in epochs:
            if row["status"] == "skipped":
                expect("history: only a restart's gap is called skipped", log.is_skipped(epoch), f"{each}: {epoch}")
            elif epoch in log.statements and row["status"] != "not-kept":
                true = log.verdicts.get(epoch, {}).get(each.words[2])
                true = true or {"status": "not-enrolled" if epoch in log.verdicts else "incomplete"}
                holds = all(
                    (row[field] or None) == (true.get(field) or None) for field in ("status", "reason", "basis")
                )
                expect("history: a relay's past is the sealed one", holds, f"{each}: epoch {epoch}, {row}")
    for each in commands(log, "history", "epochs"):
        for row in parsed(each.output)["rows"]:
            if row["epoch"] in log.statements:
                counts = Counter(true["status"] for true in log.verdicts.get(row["epoch"], {}).values())
                holds = all((row[status] or 0) == counts[status] for status in verify.STATUSES)
                holds &= (row["state"] == "complete") == log.statements[row["epoch"]].complete
                expect("history: its counts are the sealed ones", holds, f"{each}: {row}")
    for each in commands(log, "history", "changes"):
        answer = parsed(each.output)
        old, new = (log.verdicts.get(answer[end], {}) for end in ("first_epoch", "last_epoch"))
        true_changes = {relay: kind for relay in old | new if (kind := change_between(old.get(relay), new.get(relay)))}
        holds = {row["id"]: row["change"] for row in answer["rows"]} == true_changes
        for option, end in (("--from", "first_epoch"), ("--to", "last_epoch")):
            earlier = {epoch for epoch in log.verdicts if epoch <= int(each.option(option) or 0)}
            holds &= answer[end] in (max(earlier), max(earlier - log.orphans))  # The node may not know of the restart.
        expect("history: its changes are the sealed ones", holds, str(each))


def recompute(log: Sealed) -> None:
    asked: dict[str, int] = {}
    for each in (each for each in log.record.commands if each.client.endswith("auditor")):
        if epoch := each.option("--epoch"):
            asked[each.client] = int(epoch)
        if each.words[0] == "recompute" and (statement := log.statements.get(asked[each.client])):
            holds = verify.digest("verdict", each.output) == statement.verdict
            if each.option("--file"):
                log.results.expect("Identical: an export recomputes to the sealed verdict", holds, str(each))
            elif each.status == 0:
                log.results.expect("Identical: a download recomputes to the sealed verdict", holds, str(each))


def status(log: Sealed) -> None:
    record, expect = log.record, log.results.expect
    for note in record.noted("status"):
        asked, fails, story = note.details["asked"], note.details["status"] == 1, f"{note} {note.details['says']}"
        opened = [epoch for epoch in log.statements if epoch and log.first_seen[epoch - 1] < asked - 1]
        if not opened:
            continue
        epoch = max(opened)
        if log.close(epoch) + record.deadline_s < asked and note.start + 1 < log.first_seen[epoch] < math.inf:
            expect("status: it fails while the epoch is overdue", fails, story)
        if log.is_calm(epoch, 3) and note.start < log.close(epoch):
            rows = log.verdicts.get(epoch - 1, {})
            must_act = any(rows.get(relay, {}).get("status") != "verified" for relay in note.details["relays"])
            expect("status: in a calm it fails just if a relay does", fails == must_act, story)


PROMISES = (availability, status, fetch, follow, watch, explain, history, recompute)
