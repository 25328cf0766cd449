#!/usr/bin/python3
"""The clients beside one node: they submit reports, read what the node serves, and write down every exchange.

It judges nothing; check.py does. All recorders follow one script, so each knows every report without talking to the
others. It needs only Python's standard library and the two programs.
"""

import argparse
import base64
import contextlib
import hashlib
import http.client
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

LOOK_S = 0.4
EAGER_LOOK_S = 0.04  # In the first seconds after a close, to catch the first `saved`.
EAGER_FOR_S = 2
HEALING_S = 120  # The promise: within this, all nodes agree again.
REQUEST_TIMEOUT_S = 30
PROGRAM_TIMEOUT_S = 120
LARGE_BODY_BYTES = 64 << 10


def margin_s(epoch_seconds: float) -> float:
    """The 30 s before the cutoff, shrunk as the nodes' interval between announcements is."""
    return 30 * min(max(epoch_seconds / 400, 0.04), 1)


class Submission(NamedTuple):
    role: str
    node: int
    after_close_s: float
    twin: int = 0  # Which of the relay's two reports.


def script(epoch: int, client: int, nodes: int, length_s: float) -> list[Submission]:
    dice = random.Random(f"{epoch} {client}")
    one, other = dice.sample(range(nodes), 2)
    early, margin = -length_s / 2, margin_s(length_s)
    near = dice.uniform(-length_s / 60, length_s / 120)
    return [
        [Submission("early", one, early), Submission("early", other, early)],
        [Submission("margin", one, -margin)],
        [Submission("once", one, dice.uniform(early, -margin))],
        [Submission("cutoff", one, near)],
        [Submission("late", one, margin), Submission("late", other, margin)],
        [Submission("next epoch", one, length_s / 2)],
        [Submission("two reports", one, early), Submission("two reports", other, early, twin=1)],
        [Submission("two reports at cutoff", one, near), Submission("two reports at cutoff", other, near, twin=1)],
    ][(epoch + client) % 8]


class Record:
    """JSON lines. A body is written once, before the first line that names it by its SHA-256."""

    def __init__(self, path: Path, node: int, digests_only: bool) -> None:
        self.file, self.node, self.digests_only = path.open("a"), node, digests_only
        self.file.write("\n")  # An earlier recorder may have been cut off in the middle of a line.
        self.written: set[str] = set()
        self.lock = threading.Lock()

    def add(self, what: str, sent: float, status: int, body: bytes, **more: object) -> None:
        name = hashlib.sha256(body).hexdigest()
        line = {"node": self.node, "what": what, "sent": sent, "got": time.time(), "status": status, "body": name}
        with self.lock:
            if name not in self.written and not (self.digests_only and len(body) > LARGE_BODY_BYTES):
                self.written.add(name)
                self.file.write(json.dumps({"sha256": name, "base64": base64.b64encode(body).decode()}) + "\n")
            self.file.write(json.dumps(line | more) + "\n")
            self.file.flush()


class Clients:
    def __init__(self, home: Path, node: int, programs: Path, record: Record, recorders: int = 0) -> None:
        self.home, self.node, self.programs, self.record = home, node, programs, record
        for name in ("plan.json", "cast.json"):
            record.add(name, time.time(), 200, (home / name).read_bytes())
        self.plan = json.loads((home / "plan.json").read_text())
        self.recorders = recorders
        self.address = json.loads((home / "cast.json").read_text())["nodes"][node]["http"]
        self.reports: dict[int, list[bytes]] = {}  # Those of all clients, by epoch.
        self.unread = 0  # The first epoch that has not been read whole.
        self.skipped: set[int] = set()  # By a restart.
        self.stopped = threading.Event()

    def exchange(self, what: str, path: str, payload: bytes | None = None, **more: object) -> bytes | None:
        """The body of a successful answer. Status 0 in the record means that no answer came."""
        sent = time.time()
        try:
            with contextlib.closing(http.client.HTTPConnection(self.address, timeout=REQUEST_TIMEOUT_S)) as connection:
                connection.request("POST" if payload else "GET", path, payload)
                response = connection.getresponse()
                status, body = response.status, response.read()
        except (OSError, http.client.HTTPException) as failure:
            status, body = 0, str(failure).encode()
        self.record.add(what, sent, status, body, **more)
        return body if 200 <= status < 300 else None

    def run(self, what: str, program: str, *arguments: object, **more: object) -> bytes | None:
        sent, command = time.time(), [str(word) for word in (self.programs / program, what, *arguments)]
        done = subprocess.run(["timeout", str(PROGRAM_TIMEOUT_S), *command], capture_output=True, check=False)
        self.record.add(what, sent, 0 if done.returncode else 200, done.stdout, errors=done.stderr.decode(), **more)
        return None if done.returncode else done.stdout

    def summary(self, epoch: int) -> dict[str, Any]:
        return dict(json.loads(self.exchange("epoch", f"/v1/epochs/{epoch}", epoch=epoch) or "{}"))

    def status(self) -> dict[str, Any]:
        """Its counters explain a bad epoch."""
        return dict(json.loads(self.exchange("status", "/v1/status") or "{}"))

    def ask(self, epoch: int, report: bytes) -> bytes | None:
        relay = int.from_bytes(report[4:8], "little")
        part_hash = hashlib.blake2b(b"\x04part" + report, digest_size=32).hexdigest()
        path = f"/v1/epochs/{epoch}/reports/{relay}?hash={part_hash}"
        return self.exchange("ask", path, epoch=epoch, report=report.hex())

    def submit(self, epoch: int, closes_at: float, submission: Submission, report: bytes) -> None:
        wait_s = closes_at + submission.after_close_s - time.time()
        while not self.stopped.wait(wait_s):
            answer = self.exchange(
                "submit", "/v1/reports", report, epoch=epoch, report=report.hex(), role=submission.role
            )
            state = json.loads(answer)["state"] if answer else None
            if state == "saved":
                print("saved", epoch, flush=True)
            if state in ("saved", "refused", "skipped") or submission.role == "once":
                return
            eager = submission.role == "early" and -LOOK_S < time.time() - closes_at < EAGER_FOR_S
            wait_s = EAGER_LOOK_S if eager else LOOK_S

    def open_epoch(self, epoch: int, closes_at: float) -> None:
        url = f"http://{self.address}"
        output = self.run(
            "sign-reports", "driftway-lab", "--home", self.home, "--node", url, "--epoch", epoch, epoch=epoch
        )
        if output is None:
            return
        self.reports[epoch] = []
        for client, twins in enumerate(json.loads(output)):
            recorders = self.recorders or len(self.plan["addresses"])
            submissions = script(epoch, client, recorders, self.plan["epoch_seconds"])
            self.reports[epoch] += {bytes.fromhex(twins[each.twin]) for each in submissions}
            for each in submissions:
                if each.node == self.node:
                    arguments = (epoch, closes_at, each, bytes.fromhex(twins[each.twin]))
                    threading.Thread(target=self.submit, args=arguments, daemon=True).start()

    def read_epoch(self, epoch: int) -> list[bytes | None]:
        names = () if epoch in self.skipped else ("seal", "block", "verdict")
        files = [self.exchange(name, f"/v1/epochs/{epoch}/{name}", epoch=epoch) for name in names]
        if names and epoch - 1 in self.skipped:
            files.append(self.exchange("restarts", f"/v1/restarts/{epoch}", epoch=epoch))
        if names and (epoch + 1) % self.plan["term_epochs"] == 0:
            files.append(self.exchange("handovers", f"/v1/handovers?from={epoch}", epoch=epoch))
        return files + [self.ask(epoch, report) for report in self.reports.get(epoch, [])]

    def fetch(self) -> None:
        trust = ["--checkpoint", self.home / "genesis", "--state", self.home / "client-state"]
        everything = [*trust, "--from", f"http://{self.address}", "--all", "--format", "json"]
        self.run("fetch", "driftway-audit", *everything)
        self.run("fetch", "driftway-audit", *everything, "--diagnostics")

    def looks(self) -> Iterator[None]:
        while not self.stopped.wait(LOOK_S):
            yield

    def follow_epochs(self) -> None:
        epoch = 0
        for _ in self.looks():
            while summary := self.summary(epoch):
                if summary["state"] == "skipped":
                    self.skipped.add(epoch)
                elif epoch > 0 and epoch not in self.reports and epoch - 1 not in self.skipped:
                    self.open_epoch(epoch, summary["closed_at_ms"] / 1000)
                if not summary["final"] and epoch not in self.skipped:
                    break
                epoch = self.unread = epoch + 1

    def read_epochs(self) -> None:
        epoch = 0
        for _ in self.looks():
            if epoch < self.unread and all(self.read_epoch(epoch)):
                if epoch not in self.skipped:
                    self.status()
                    self.fetch()
                epoch += 1

    def watch_latest(self) -> None:
        """A returning node is asked at once, since that is when it might pass off an old verdict."""
        while not self.stopped.is_set():
            self.stopped.wait(LOOK_S if self.exchange("latest", "/v1/epochs/latest") else 2 * EAGER_LOOK_S)

    def ask_again(self) -> None:
        """About the newest sealed epoch, which a crash is likeliest to lose."""
        for _ in self.looks():
            if reports := self.reports.get(epoch := self.unread - 1):
                self.ask(epoch, random.choice(reports))

    def record_until(self, end: float) -> None:
        for work in (self.follow_epochs, self.read_epochs, self.watch_latest, self.ask_again):
            threading.Thread(target=work, daemon=True).start()
        while (
            time.time() < end and self.unread - len(self.skipped) <= self.plan["epochs"] and not self.stopped.is_set()
        ):
            time.sleep(LOOK_S)
        # A node that restarted near the last close has that epoch before its peers have confirmed it.
        end = min(end, time.time() + HEALING_S)
        while not self.status().get("caught_up") and time.time() < end and not self.stopped.is_set():
            time.sleep(LOOK_S)
        for epoch in range(self.unread):
            self.summary(epoch)
            self.read_epoch(epoch)
        self.fetch()
        self.record.add("end", time.time(), 200, b"")
        self.record.lock.acquire()  # So that no thread is in the middle of a line at the exit.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="as given to `driftway-lab prepare`")
    parser.add_argument("--index", type=int, required=True, help="the node, from 0")
    parser.add_argument("--programs", type=Path, required=True, help="the folder of driftway-audit and driftway-lab")
    parser.add_argument("--out", type=Path, required=True, help="the record, which is appended to: NAME.history")
    parser.add_argument("--until", type=float, required=True, help="Unix seconds; it also ends after the last epoch")
    parser.add_argument("--digests-only", action="store_true", help="of bodies over 64 KiB, which another must keep")
    parser.add_argument("--recorders", type=int, default=0, help="if only the first so many nodes have one")
    options = parser.parse_args()
    record = Record(options.out, options.index, options.digests_only)
    clients = Clients(
        options.data / f"node-{options.index}", options.index, options.programs.resolve(), record, options.recorders
    )
    signal.signal(signal.SIGTERM, lambda *_: clients.stopped.set())
    clients.record_until(options.until)


if __name__ == "__main__":
    main()
