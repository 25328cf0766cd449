"""The recorders' files, merged."""

import base64
import hashlib
import json
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any


class Unusable(Exception):
    """The files are not enough to judge a run."""


@dataclass(frozen=True)
class Exchange:
    node: int
    what: str
    sent: float
    got: float
    status: int  # 0: no answer.
    body: str  # Its SHA-256.
    epoch: int = -1
    report: str = ""
    role: str = ""
    errors: str = ""

    def __str__(self) -> str:
        epoch = f" of epoch {self.epoch}" if self.epoch >= 0 else ""
        relay = f", relay {relay_of(bytes.fromhex(self.report))}" if self.report else ""
        return f"node {self.node}, {self.what}{epoch}{relay}, at {self.got:.3f}"


@dataclass(frozen=True)
class Change:
    """What an operator made of one relay. It may be in effect from `start`, and must be from `end`."""

    relay: int
    node: int
    key: str
    address: str
    lat: float
    enrolled: bool
    start: float
    end: float


def id_of(relay: int) -> str:
    """Founders and those who join later are numbered through, so a roster is in the order of their numbers."""
    return f"relay-{relay:05}"


def number_of(relay_id: str) -> int:
    return int(relay_id.removeprefix("relay-"))


def relay_of(report: bytes) -> int:
    return int.from_bytes(report[4:8], "little") % (1 << 31)


def lines_of(file: Path) -> Iterator[dict[str, Any]]:
    """Leaves out a line that a crash cut short, which a recorder that resumes follows with its plan."""
    lines = [line for line in file.read_bytes().split(b"\n") if line]
    for number, line in enumerate(lines):
        try:
            yield json.loads(line)
        except ValueError:
            if lines[number + 1 :] and not any(b'"plan.json"' in each for each in lines[number + 1 : number + 3]):
                raise Unusable(f"{file}: entry {number + 1} is not JSON") from None


class History:
    def __init__(self, folders: Sequence[Path]) -> None:
        self.bodies: dict[str, bytes] = {}
        self.exchanges: list[Exchange] = []
        for file in sorted(file for folder in folders for file in folder.rglob("*.history")):
            for line in lines_of(file):
                if "sha256" in line:
                    self.keep(base64.b64decode(line["base64"]))
                else:
                    self.exchanges.append(Exchange(**line))
        self.exchanges.sort(key=lambda exchange: exchange.got)
        files = (file for folder in folders for file in folder.rglob("*.changes"))
        self.changes = [Change(**line) for file in files for line in lines_of(file)]
        self.plan, self.cast = self.common("plan.json"), self.common("cast.json")
        self.nodes = set(range(len(self.cast["nodes"])))
        self.recorded_nodes = {exchange.node for exchange in self.exchanges}

    def keep(self, body: bytes) -> str:
        name = hashlib.sha256(body).hexdigest()
        self.bodies[name] = body
        return name

    def common(self, what: str) -> Any:
        names = {exchange.body for exchange in self.answers(what)}
        if len(names) != 1 or not names <= self.bodies.keys():
            raise Unusable(f"the *.history files must be of one run, and one must hold its whole {what}")
        return json.loads(self.bodies[names.pop()])

    def of(self, *kinds: str) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.what in kinds]

    def answers(self, *kinds: str) -> list[Exchange]:
        return [exchange for exchange in self.of(*kinds) if exchange.status == 200]

    def json(self, exchange: Exchange) -> Any:
        return json.loads(self.bodies[exchange.body])

    def hosted_by(self, nodes: Iterable[int]) -> set[int]:
        return {relay for node in nodes for relay in self.cast["nodes"][node]["relays"]}
