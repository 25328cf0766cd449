"""What was done to the network, and so which nodes the promises bind at each time."""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path

import verify
from history import Unusable
from ledger import Ledger
from record import HEALING_S

QUARANTINE_EPOCHS = 3  # One for a block to take the node's ticket, one if it came too late for that, one to vote in.
KINDS = ("down", "paused", "disk", "clock", "slow", "partition", "noise", "roster")


@dataclass(frozen=True)
class Fault:
    kind: str
    start: float
    end: float = math.inf
    nodes: list[int] = field(default_factory=list)
    sides: list[list[int]] = field(default_factory=list)
    one_way: bool = False
    note: str = ""

    def __str__(self) -> str:
        return f"{self.note or self.kind} of {self.sides or self.nodes} from {self.start:.1f} to {self.end:.1f}"


def read_faults(file: Path) -> list[Fault]:
    faults = []
    for number, line in enumerate(file.read_text().splitlines(), 1):
        try:
            faults.append(Fault(**json.loads(line)))
            if faults[-1].kind not in KINDS or not faults[-1].start <= faults[-1].end:
                raise ValueError(f"the kind must be one of {KINDS}, and the start not after the end")
        except (TypeError, ValueError) as cause:
            raise Unusable(f"{file}, line {number}: {cause}") from None
    return faults


class Conditions:
    """`slack` is how far the faults' times and the recorders' clocks may be off."""

    def __init__(self, ledger: Ledger, faults: list[Fault], slack: float) -> None:
        self.ledger, self.history, self.faults, self.slack = ledger, ledger.history, faults, slack
        self.length = self.history.plan["epoch_seconds"]
        self.first_fault = min((fault.start for fault in faults), default=math.inf)
        self.colluders = {node for node in self.history.nodes if self.history.cast["nodes"][node]["colludes"]}
        self.host_of = {
            ledger.keys[relay][0]: node for node in self.history.nodes for relay in self.history.hosted_by([node])
        } | {bytes.fromhex(change.key): change.node for change in self.history.changes}
        self.sealed_at = self.own_times_of_sealing()
        self.recoveries = [self.recovery(fault) for fault in faults]

    def own_times_of_sealing(self) -> dict[tuple[int, int], float]:
        """By epoch and node, where the node's clock was right. Its recorder sees a seal a little later."""
        times = {}
        for exchange in self.history.answers("epoch"):
            sealed_at = (self.history.json(exchange)["sealed_at_ms"] or 0) / 1000
            if exchange.got - self.length < sealed_at and not self.had_wrong_clock(sealed_at, exchange.got):
                times[exchange.epoch, exchange.node] = sealed_at
        return times

    def had_wrong_clock(self, start: float, end: float) -> bool:
        """Whether some node had."""
        return any(each.kind == "clock" or (each.kind == "noise" and each.nodes) for each in self.during(start, end))

    def close(self, epoch: int) -> float:
        return self.ledger.statements[epoch].closed_at / 1000

    def seen(self, epoch: int, node: int) -> float:
        """When the node first showed that it had this epoch, or a later one."""
        later = (seen.get(node, math.inf) for number, seen in self.ledger.sightings.items() if number >= epoch)
        return min(later, default=math.inf)

    def first_seen(self, epoch: int) -> float:
        return min(self.ledger.sightings[epoch].values(), default=math.inf)

    def recovery(self, fault: Fault) -> float:
        """A fault excuses its nodes until they have an epoch that closed after it, and for two minutes at most."""
        extra = QUARANTINE_EPOCHS if fault.kind == "disk" else 0
        after = [
            epoch
            for epoch in sorted(self.ledger.statements)
            if fault.end < min(self.close(epoch), self.first_seen(epoch))
        ]
        nodes = (set(fault.nodes) or self.history.nodes) & self.history.recorded_nodes
        back = max(self.seen(after[extra], node) for node in nodes) if nodes and after[extra:] else math.inf
        return min(back, fault.end + HEALING_S + extra * self.length)

    def during(self, start: float, end: float, with_recovery: bool = False) -> list[Fault]:
        ends = self.recoveries if with_recovery else [fault.end for fault in self.faults]
        spans = zip(self.faults, ends, strict=True)
        return [fault for fault, over in spans if fault.start - self.slack < end and start < over + self.slack]

    def seats(self, epoch: int, nodes: set[int]) -> int:
        return sum(self.host_of.get(key) in nodes for key in self.ledger.checkpoint(epoch).committee)

    def has_quorum(self, epoch: int, nodes: set[int]) -> bool:
        return self.seats(epoch, nodes) >= verify.quorum(len(self.ledger.checkpoint(epoch).committee))

    def working(self, epoch: int, start: float, end: float) -> set[int]:
        """The nodes that could talk to a willing quorum for all of that time. Empty if there was none."""
        nodes = set(self.history.nodes)
        for fault in self.during(start, end, with_recovery=True):
            if fault.kind == "partition":
                others = sorted(map(set, fault.sides), key=lambda side: self.seats(epoch, side & nodes))[:-1]
                nodes.difference_update(*others)
            elif fault.kind != "noise":
                nodes -= set(fault.nodes)
        is_restarted = any(first <= epoch for first in self.ledger.restarts)  # That ends the plan's stalling.
        stalling = self.colluders if self.history.plan["faults"]["stall"] and not is_restarted else set()
        return nodes if self.has_quorum(epoch, nodes - stalling) else set()

    def present(self, epoch: int) -> set[int]:
        """The nodes that had the epoch open for at least three quarters of its length, with no fault of their own."""
        close = self.close(epoch)
        nodes = {node for node in self.history.nodes if self.opened(epoch, node) <= close - 0.75 * self.length}
        for fault in self.during(close - self.length, close):
            if fault.kind == "partition":
                nodes &= set(sorted(fault.sides, key=len)[-1])
            elif fault.kind != "noise":
                nodes -= set(fault.nodes)
        return nodes if self.first_seen(epoch) >= close - self.length / 4 else set()

    def opened(self, epoch: int, node: int) -> float:
        """A node without a recorder is taken to keep up."""
        if node not in self.history.recorded_nodes:
            return self.first_seen(epoch - 1)
        return min(self.seen(epoch - 1, node), self.sealed_at.get((epoch - 1, node), math.inf))

    def is_whole(self, epoch: int) -> bool:
        """No fault touched it, except that nodes may have gone for good."""
        faults = self.during(self.close(epoch) - self.length, self.close(epoch))
        gone = {node for fault in faults for node in fault.nodes}
        return all(fault.end == math.inf for fault in faults) and self.present(epoch) == self.history.nodes - gone

    def survivors(self) -> set[int]:
        """The nodes with a recorder that have not gone for good."""
        gone = {node for fault in self.faults if fault.end == math.inf for node in fault.nodes}
        return self.history.recorded_nodes - gone

    def healings(self) -> list[float]:
        """The times at which no fault was left, other than those that never end."""
        passing = [fault for fault in self.faults if fault.end < math.inf]
        ends = {fault.end for fault in passing}
        return sorted(end for end in ends if not any(fault.start <= end < fault.end for fault in passing))
