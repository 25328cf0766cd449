"""The history check for a run of closes.sh, and when every machine had caught up after each fault.

Usage: check_closes.py PLAN RECORDS FAULTS

Such a run holds some reports back on purpose. This rolls the lab's dice again, and excuses just those.
"""

import json
import sys
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lab/history"))
from check import check
from enrolment import Entry, settled_roster
from faults import Conditions, read_faults
from history import History

WORD = 1 << 64


def first_roll(*keys: int) -> float:
    """As lab/world/dice.h."""

    def after(state: int) -> int:
        mixed = (state + 0x9E3779B97F4A7C15) % WORD
        mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9 % WORD
        mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB % WORD
        return mixed ^ mixed >> 31

    state = 0
    for key in keys:
        state = after(state) ^ key
    return ((after(state) >> 12) + 0.5) / (1 << 52)


def timely_relays(run: Conditions, epoch: int) -> dict[int, Entry | None]:
    seed, arrivals = run.history.plan["seed"], run.history.plan["arrivals"]
    late_share = arrivals["late_share"] if epoch in arrivals["late_in"] else 0
    return {
        relay: entry
        for relay, entry in settled_roster(run, epoch).items()
        if first_roll(seed, ord("a"), relay) >= arrivals["absent_share"]
        and first_roll(seed, ord("l"), epoch, relay) >= late_share
    }


def main() -> None:
    plan, records, faults = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]), read_faults(Path(sys.argv[3]))
    served = [json.loads(file.read_text())["epochs"] for file in records.rglob("node-*.json")]
    for fault in faults:
        owed = max(each["epoch"] for each in served[0] if each["closed_at_ms"] / 1000 <= fault.end)
        answers = [node[owed] for node in served if owed < len(node)]
        times = sorted(each["closed_at_ms"] / 1000 + each["wait_seconds"] - fault.end for each in answers)
        verdicts = {each["verdict"] for each in answers}
        print(
            f"{fault.note}: {len(times)} of {len(plan['addresses'])} served {len(verdicts)} verdict of epoch {owed}."
            f" From the fault's end, half took {times[len(times) // 2]:.1f} s and the last {times[-1]:.1f}."
        )
    with mock.patch("promises.settled_roster", timely_relays):
        print(check(History([records]), faults, slack=1))


if __name__ == "__main__":
    main()
