"""Times clients and a new node against a lab cluster that is running.

Usage: outsiders.py BUILD RUN, where RUN is the --out of `driftway-lab run --epochs 3`, started just before.
"""

import csv
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

PATIENCE_S = 600
REPEATS = 5
NEWCOMER = "127.0.77.1"


def download(url: str) -> bytes:
    with urllib.request.urlopen(url, timeout=10) as answer:
        return bytes(answer.read())


def when_served(url: str, pause_s: float) -> bytes:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        try:
            return download(url)
        except OSError:
            time.sleep(pause_s)
    sys.exit(f"{url} was not served in {PATIENCE_S} s")


def cpu_ms_of(command: list[str | Path]) -> float:
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{command} failed")
    return 1000 * (usage.ru_utime + usage.ru_stime)


def time_fetch(label: str, program: Path, node: str, start: bytes, state: Path) -> None:
    """Leaves the client's new state in `state`."""
    times_ms = []
    for _ in range(REPEATS):
        state.write_bytes(start)
        times_ms.append(round(cpu_ms_of([program, "fetch", "--state", state, "--from", node, "--country", "DE"])))
    print(f"{label}: {sorted(times_ms)} ms of CPU")


def time_newcomer(program: Path, founder: Path, node: str, home: Path) -> None:
    """The log is short, so it fetches every block and computes every verdict."""
    config = home / "node.toml"
    config.write_text(
        f'genesis = "{founder}/genesis"\ndirectory = "{founder}/directory.csv"\ndata = "data"\n'
        f'peer_listen = ["{NEWCOMER}:7000"]\nlocal_http = ["{NEWCOMER}:7002"]\n'
    )
    started = time.monotonic()
    with subprocess.Popen([program, "node", "--config", config, "--new"], stderr=subprocess.DEVNULL) as process:
        try:
            verdict = when_served(f"http://{NEWCOMER}:7002/v1/epochs/latest/verdict", 0.05)
            took_s = time.monotonic() - started
            received = json.loads(download(f"http://{NEWCOMER}:7002/v1/status"))["counters"]["peer_received_bytes"]
        finally:
            process.terminate()
    if verdict != download(f"{node}/v1/epochs/latest/verdict"):
        sys.exit("the new node serves another verdict")
    print(f"new node: {took_s:.1f} s, {received} bytes")


def main() -> None:
    program = Path(sys.argv[1]) / "driftway-audit"
    run = Path(sys.argv[2]).resolve()
    for _ in range(PATIENCE_S):
        if (run / "nodes.csv").exists():
            break
        time.sleep(1)
    node = next(csv.DictReader((run / "nodes.csv").read_text().splitlines()))["http"]
    founder = run / "node-0"
    with tempfile.TemporaryDirectory() as name:
        home = Path(name)
        state = home / "client"
        when_served(f"{node}/v1/epochs/1/verdict", 1)
        time.sleep(2)  # Until it has opened the next epoch.
        subprocess.run(
            [program, "checkpoint", "--genesis", founder / "genesis", "--node", node, "--out", state],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        time_fetch("first fetch", program, node, state.read_bytes(), state)
        when_served(f"{node}/v1/epochs/2/verdict", 1)
        time.sleep(2)
        time_fetch("refresh", program, node, state.read_bytes(), state)
        print(f"starting the program: {cpu_ms_of([program, '--help']):.0f} ms of CPU")
        for route in ("epochs/latest/bundle", "epochs/latest/update", "handovers?from=0"):
            print(f"{route}: {len(download(f'{node}/v1/{route}'))} bytes")
        for attempt in range(3):
            (home / str(attempt)).mkdir()
            time_newcomer(program, founder, node, home / str(attempt))


if __name__ == "__main__":
    main()
