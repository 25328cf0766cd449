"""Spoils the record of a run with a restart in one way after another. The history check must notice each.

Usage: plants.py ALL_RECORDS, after bench/cluster/conclude.sh has unpacked them.
"""

import copy
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "lab/history"))
from check import check
from faults import read_faults
from history import Exchange, History


def alter(history: History, chosen: Callable[[Exchange], bool], change: Callable[[bytes], bytes]) -> None:
    for place, each in enumerate(history.exchanges):
        if each.status == 200 and each.body in history.bodies and chosen(each):
            history.exchanges[place] = replace(each, body=history.keep(change(history.bodies[each.body])))


def command_of(history: History) -> Exchange:
    return history.of("restart")[0]


def command_was_earlier(history: History) -> None:
    command = command_of(history)
    earlier = replace(command, sent=command.sent - 2 * history.plan["epoch_seconds"])
    history.exchanges[history.exchanges.index(command)] = earlier


def command_was_refused_first(history: History) -> None:
    history.exchanges.insert(0, replace(command_of(history), status=0, errors="refused"))


def command_named_another_record(history: History) -> None:
    alter(history, lambda each: each.what == "restart", lambda body: body.replace(b"record ", b"record x")[:60])


def proof_is_forged(history: History) -> None:
    alter(history, lambda each: each.what == "restarts", lambda body: body[:4] + bytes([body[4] ^ 1]) + body[5:])


def saved_turns_skipped(history: History) -> None:
    saved = [each for each in history.answers("ask") if history.json(each)["state"] == "saved"]
    last = max(saved, key=lambda each: (-each.epoch, each.got))
    alter(history, lambda each: each is last, lambda body: body.replace(b'"saved"', b'"skipped"'))


def saved_is_forgotten(history: History) -> None:
    last = max(history.answers("ask"), key=lambda each: (-each.epoch, each.got))
    history.exchanges[history.exchanges.index(last)] = replace(last, status=404)


def second_verdict(history: History) -> None:
    last = history.answers("verdict")[-1]
    history.exchanges[history.exchanges.index(last)] = replace(last, body=history.keep(b"another"))


def client_is_stranded(history: History) -> None:
    command = command_of(history)
    history.exchanges = [
        replace(each, status=0)
        if (each.what, each.node) == ("fetch", command.node) and each.got > command.got
        else each
        for each in history.exchanges
    ]


PLANTS = {
    command_was_earlier: "Restart: a verdict comes within two epochs of the command",
    command_was_refused_first: "Restart: one command is enough",
    command_named_another_record: "Restart: only the maintainer's command starts one",
    proof_is_forged: "No fork: committees descend from genesis",
    saved_turns_skipped: "Saved: only a restart's gap has skipped reports",
    saved_is_forgotten: "Saved: a node never forgets what it said was final",
    second_verdict: "Identical: every node serves the same verdict",
    client_is_stranded: "Restart: a client follows it with its old state",
}


def main() -> int:
    folder = Path(sys.argv[1])
    true, faults = History([folder]), read_faults(folder / "faults.jsonl")
    broken_before = check(true, faults, slack=1).violations.keys()
    missed = 0
    for plant, promise in PLANTS.items():
        history = copy.copy(true)
        history.exchanges = list(true.exchanges)
        plant(history)
        is_caught = promise in check(history, faults, slack=1).violations.keys() - broken_before
        print("caught" if is_caught else "MISSED", plant.__name__)
        missed += not is_caught
    return missed


if __name__ == "__main__":
    sys.exit(main())
