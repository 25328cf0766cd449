"""Lab nodes on loopback with a recorder beside each, and the file of what was done to them."""

import contextlib
import json
import math
import os
import random
import select
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from faults import QUARANTINE_EPOCHS, Fault, read_faults
from record import HEALING_S

T = TypeVar("T")
HERE = Path(__file__).resolve().parent
WARM_UP_S = 12
RELAYS_PREPARED_A_SECOND = 200
LONGEST_RUN_S = 3600
LOOK_S = 0.2
FRESH_SHARE = 0.8  # Of an epoch's length: how long before its close every node must have opened it.
FULL_RECORDERS = 12  # Further ones keep only the digests of large bodies.


class Stuck(Exception):
    """The network did not do what it must, and the scenario cannot go on."""


@dataclass(frozen=True)
class Shape:
    nodes: int
    relays: int
    unhosted: int
    epoch_seconds: int
    options: str  # More of `driftway-lab plan`.


class OpenEpoch(NamedTuple):
    number: int
    closes_at: float


def spawn(command: list[object], **options: Any) -> subprocess.Popen[bytes]:
    """It dies with this process. A session of its own gives it the scheduler's share of a separate machine."""
    words = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
    return subprocess.Popen(words, start_new_session=True, **options)


class Cluster:
    def __init__(self, shape: Shape, programs: Path, folder: Path, seed: int, founding: Path | None = None) -> None:
        """The programs in `founding`, if given, make the genesis and run the nodes at first."""
        founding = founding or programs
        self.programs, self.folder, self.length = programs, folder, shape.epoch_seconds
        self.records, self.nodes, self.dice = folder / "records", list(range(shape.nodes)), random.Random(seed)
        self.records.mkdir(parents=True)
        self.faults = self.records / "faults.jsonl"
        self.faults.touch()
        block = f"127.{random.randrange(128, 256)}.{random.randrange(256)}"
        self.addresses = [f"{block}.{node + 1}" for node in self.nodes]
        self.spare_addresses = [f"{block}.{shape.nodes + node + 1}" for node in self.nodes]
        (folder / "addresses").write_text("\n".join(self.addresses))
        self.first_close = int(time.time()) + max(WARM_UP_S, shape.relays // RELAYS_PREPARED_A_SECOND)
        plan = f"plan --addresses addresses --out plan.json --seed {seed} --relays {shape.relays} --epochs 10000"
        plan += f" --epoch-seconds {self.length} --first-close {self.first_close} {shape.options}"
        plan += f" --spare-addresses {','.join(self.spare_addresses)}"
        prepare = f"prepare --plan plan.json --data . --records records --unhosted {shape.unhosted} --index"
        for arguments in (plan.split(), prepare.split() + list(map(str, self.nodes))):
            subprocess.run([founding / "driftway-lab", *arguments], cwd=folder, check=True)
        self.plan, cast = (json.loads((folder / name).read_text()) for name in ("plan.json", "node-0/cast.json"))
        self.cast, self.seats = cast["nodes"], len(cast["committee"])
        self.colluders = [node for node in self.nodes if self.cast[node]["colludes"]]
        self.honest = [node for node in self.nodes if node not in self.colluders]
        self.stalls = "--stall" in shape.options
        self.builds = dict.fromkeys(self.nodes, founding)
        self.environments: dict[int, dict[str, str]] = {node: {} for node in self.nodes}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.recorders: list[subprocess.Popen[bytes]] = []
        self.calm_epochs: list[int] = []  # One before the first step, and one after each.
        self.saved, self.saved_writer = os.pipe()  # A line for each `saved` that a client is told.

    def home(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def store(self, node: int) -> Path:
        return self.home(node) / "data"

    def addresses_of(self, nodes: list[int]) -> list[str]:
        return [addresses[node] for addresses in (self.addresses, self.spare_addresses) for node in nodes]

    def start(self, nodes: list[int], *options: str) -> None:
        for node in nodes:
            command = [self.builds[node] / "driftway-lab", "node", "--data", self.folder, "--records", self.records]
            with (self.records / f"node-{node}.log").open("ab") as log:
                environment = os.environ | self.environments[node]
                self.processes[node] = spawn(
                    [*command, "--index", node, *options], stdout=log, stderr=log, env=environment
                )

    def signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def freeze(self, nodes: list[int]) -> None:
        """Returns once every thread of each has stopped, which can be well after the signal."""
        self.signal(nodes, signal.SIGSTOP)
        for node in nodes:
            os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill(self, nodes: list[int]) -> None:
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            self.processes.pop(node).wait()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        self.start(self.nodes, "--new")
        for node in self.nodes:
            command = [sys.executable, "-B", HERE / "record.py", "--data", self.folder, "--index", node]
            command += ["--programs", self.programs, "--out", self.records / f"node-{node}.history"]
            command += ["--digests-only"] if node >= FULL_RECORDERS else []
            self.recorders.append(spawn([*command, "--until", time.time() + LONGEST_RUN_S], stdout=self.saved_writer))
        try:
            yield
        finally:
            self.signal(list(self.processes), signal.SIGCONT)
            for recorder in self.recorders:
                recorder.terminate()
            for recorder in self.recorders:
                recorder.wait()
            self.kill(list(self.processes))
            os.close(self.saved)
            os.close(self.saved_writer)

    def note(self, fault: Fault) -> None:
        with self.faults.open("a") as file:
            print(json.dumps(asdict(fault)), file=file)

    @contextlib.contextmanager
    def fault(self, kind: str, note: str, **what: Any) -> Iterator[None]:
        """Notes the time that the block takes. The caller undoes the fault right after it."""
        start = time.time()
        try:
            yield
        finally:
            self.note(Fault(kind, start, time.time(), note=note, **what))

    def get(self, node: int, path: str) -> dict[str, Any]:
        try:
            with urllib.request.urlopen(f"http://{self.cast[node]['http']}{path}", timeout=5) as response:
                return dict(json.load(response))
        except OSError:
            return {}

    def status(self, node: int) -> dict[str, Any]:
        return self.get(node, "/v1/status")

    def wait_until(self, what: str, holds: Callable[[], T | None], patience_s: float = HEALING_S) -> T:
        end = time.time() + patience_s
        while not (result := holds()):
            if time.time() > end:
                raise Stuck(f"waited {patience_s:.0f} s in vain, until {end:.1f}, for {what}")
            time.sleep(LOOK_S)
        return result

    def statuses(self) -> list[dict[str, Any]]:
        for node, process in self.processes.items():
            if process.poll() is not None:
                raise Stuck(f"node {node} exited by itself, with {process.returncode}")
        return [self.status(node) for node in self.nodes]

    def open_epoch(self) -> OpenEpoch | None:
        """If all nodes have the same one open."""
        opened = {(status.get("epoch"), status.get("closes_at_ms")) for status in self.statuses()}
        number, closes_at_ms = opened.pop()
        return None if opened or number is None or closes_at_ms is None else OpenEpoch(number, closes_at_ms / 1000)

    def await_epoch(self, number: int, patience_s: float) -> None:
        self.wait_until(f"epoch {number} on all", lambda: (now := self.open_epoch()) and now[0] >= number, patience_s)

    def fresh_epoch(self) -> OpenEpoch | None:
        """Each node says when it sealed the epoch before. Timing that by polling would time the poller."""
        epoch = self.open_epoch()
        if not epoch or not epoch.number or epoch.closes_at > time.time() + 2 * self.length:
            return None
        for node in self.nodes:
            sealed_at_ms = self.get(node, f"/v1/epochs/{epoch.number - 1}").get("sealed_at_ms") or math.inf
            in_time = sealed_at_ms / 1000 < epoch.closes_at - FRESH_SHARE * self.length
            if not in_time or time.time() > epoch.closes_at - self.length / 2:
                return None
        return epoch

    def await_fresh_epoch(self, suits: Callable[[OpenEpoch], bool] = lambda _: True) -> OpenEpoch:
        """One that all nodes opened in time, and of which half is left."""
        return self.wait_until(
            "a new epoch on all nodes",
            lambda: epoch if (epoch := self.fresh_epoch()) and suits(epoch) else None,
            max(2 * HEALING_S, 5 * self.length),
        )

    def settle(self) -> int:
        """Lets a whole epoch pass undisturbed, and waits until every node votes. Returns that epoch."""
        healed = time.time()
        epoch = self.await_fresh_epoch(lambda each: each.closes_at - self.length >= healed + 1)
        self.await_epoch(epoch.number + 1, HEALING_S + epoch.closes_at - time.time())
        # A staller that has lost its disk withholds its new ticket, and so never votes again.
        lost = {node for fault in read_faults(self.faults) if fault.kind == "disk" for node in fault.nodes}
        voters = [node for node in self.nodes if not (self.stalls and node in self.colluders and node in lost)]
        self.wait_until(
            "all to vote",
            lambda: all(self.status(node).get("abstains_because") == "" for node in voters),
            max(HEALING_S, QUARANTINE_EPOCHS * self.length),
        )
        time.sleep(1)  # For the recorders to see it too.
        print(f"{self.folder.name}: calm in epoch {epoch.number}", flush=True)
        return epoch.number

    def play(self, steps: Iterator[None]) -> None:
        with self.running():
            self.calm_epochs.append(self.settle())
            for _ in steps:
                self.calm_epochs.append(self.settle())

    def await_first_saved(self) -> None:
        close = self.await_fresh_epoch().closes_at
        time.sleep(max(close - time.time(), 0))
        os.set_blocking(self.saved, False)
        with contextlib.suppress(BlockingIOError):
            os.read(self.saved, 1 << 20)
        if not select.select([self.saved], [], [], HEALING_S)[0]:
            raise Stuck("no report was saved")
