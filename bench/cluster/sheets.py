"""Reads what the machines of a timed run left. lab/cluster/time_sheet.h has the format."""

import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# What a node needs next, in order. A step that came early, or not at all, is passed over.
MEMBER_STEPS = ("lists", "proposal", "block", "notarized", "decided", "judged", "beacon", "table", "fetched", "served")
OTHER_STEPS = ("table", "fetched", "block", "judged", "served")  # The wait ends with `fetched`.
ITEMS = ("reports dealings lists changes tickets proposals" + 5 * " votes" + " openings endorsements pledges").split()


def json_lines(file: Path) -> Iterator[Json]:
    for line in file.read_text().splitlines() if file.exists() else []:
        if line.endswith("}"):  # A kill may have cut it short.
            yield json.loads(line)


def readable(counter: str) -> str:
    prefix, items, kind = counter.partition("Items")
    return prefix + ITEMS[int(kind)] if items and kind.isdigit() and int(kind) < len(ITEMS) else counter


@dataclass
class Reading:
    begins: int
    ends: int
    growth: dict[str, int]

    def overlap(self, begins: float, ends: float) -> float:
        """The share of it that is between those times."""
        return max(0, min(ends, self.ends) - max(begins, self.begins)) / max(1, self.ends - self.begins)

    def uses(self) -> dict[str, float]:
        """Divides its milliseconds. An idle core is put down to the disk or the line for as long as those were busy."""
        count = Counter(self.growth)
        lab_threads = sum(ms for name, ms in count.items() if name.startswith("thread.lab-"))
        idle = count["host.idle"]
        disk = min(idle, count["disk"])
        line = min(idle - disk, max(count["line.up"], count["line.down"]))
        return {
            "computing": count["cpu.all"] - lab_threads,
            "lab": count["cpu.lab"] + lab_threads,
            "stolen": count["host.steal"],
            "system": self.ends - self.begins - idle - count["host.steal"] - count["cpu.all"] - count["cpu.lab"],
            "disk": disk,
            "line": line,
            "waiting": idle - disk - line,
        }


@dataclass
class Machine:
    record: Json
    facts: Json = field(default_factory=dict)
    readings: list[Reading] = field(default_factory=list)
    judgings: list[Json] = field(default_factory=list)
    requests: list[Json] = field(default_factory=list)
    fetched_at: dict[int, int] = field(default_factory=dict)

    @staticmethod
    def read(record_file: Path) -> "Machine":
        machine = Machine(json.loads(record_file.read_text()))
        last = 0
        for line in json_lines(record_file.with_suffix(".times")):
            if "machine" in line:
                machine.facts = line["machine"]
                last = line["at"]
            elif "job" not in line:
                at = line.pop("at")
                machine.readings.append(Reading(last, at, {sys.intern(name): n for name, n in line.items()}))
                last = at
            elif line["job"] == "judging":
                machine.judgings.append(line)
        for line in json_lines(record_file.with_suffix(".clients")):
            if "fetched" in line:
                machine.fetched_at.setdefault(line["fetched"], line["at"])  # It asks again after a power cut.
            else:
                machine.requests.append(line)
        return machine

    def was_up_at(self, time: int) -> bool:
        after = bisect_left(self.readings, time, key=lambda reading: reading.ends)
        return after < len(self.readings) and self.readings[after].begins <= time

    def between(self, begins: float, ends: float) -> dict[str, float]:
        """Every counter's growth, and the uses of the time."""
        total: dict[str, float] = defaultdict(float)
        for reading in self.readings:
            if reading.ends <= begins or reading.begins >= ends:
                continue
            share = reading.overlap(begins, ends)
            for name, amount in reading.growth.items():
                total[readable(name)] += share * amount
            for name, ms in reading.uses().items():
                total["use." + name] += share * ms
        return total


class Wait:
    """One machine's, from one close. Times are in milliseconds from that."""

    def __init__(self, machine: Machine, place: int) -> None:
        self.machine = machine
        self.served: Json = machine.record["epochs"][place]
        self.epoch: int = self.served["epoch"]
        self.close: int = self.served["closed_at_ms"]
        self.steps: dict[str, float] = dict(self.served["steps_ms"], served=1000 * self.served["wait_seconds"])
        if self.epoch in machine.fetched_at:
            self.steps["fetched"] = machine.fetched_at[self.epoch] - self.close
        self.ends = self.steps.get("fetched", self.steps["served"])
        self.is_member: bool = self.served["had_seat"]
        self.was_down: bool = self.served["was_down"]

    def until(self, end: float) -> dict[str, float]:
        return self.machine.between(self.close, self.close + min(end, self.ends))

    def by_phase(self, end: float) -> Iterator[tuple[str, dict[str, float]]]:
        begins = 0.0
        for step in MEMBER_STEPS if self.is_member else OTHER_STEPS:
            ends = min(self.steps.get(step, 0), end, self.ends)
            if ends > begins:
                yield step, self.machine.between(self.close + begins, self.close + ends)
                begins = ends
