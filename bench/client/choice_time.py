"""Times a choice through the Python package, and so through the C library, while the follower's refresh hangs.

Usage: choice_time.py BUILD FOLDER, where `BUILD/bench/month_log 9000 FOLDER` finished within the last hour.
"""

import importlib
import os
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/faults"))
from tor_documents import Router, consensus, trust_authorities

REPEATS = 201
FILTERS: list[dict[str, Any]] = [
    {"country": "DE"},
    {"country": "@eu", "least_basis": "other-places"},
    {"not_in": "@eu,@five-eyes"},
    {"not_in": "AE,AF,AZ,BD,BH,CN,CU,EG,ER,ET,ID,IN,IQ,IR,KP,KZ,LA,LY,MM,PK,QA,SA,SD,SY,TH,TJ,TM,UZ,VE,VN"},
    {},
]


def milliseconds(work: Callable[..., object], *arguments: object) -> float:
    began = time.perf_counter()
    work(*arguments)
    return 1000 * (time.perf_counter() - began)


def main() -> None:
    build, folder = Path(sys.argv[1]), Path(sys.argv[2])
    with tempfile.TemporaryDirectory() as scratch, socket.create_server(("127.0.0.1", 0)) as silent:
        subprocess.check_output(["cmake", "--install", build, "--component", "python", "--prefix", scratch])
        sys.path.insert(0, scratch)
        os.environ.update(trust_authorities(folder))
        state = shutil.copy(folder / "hour.state", scratch)
        source = f"127.0.0.1:{silent.getsockname()[1]}"
        follower = importlib.import_module("driftway_audit").Follower(state=state, sources=source, timeout=3600)

        def choose(settings: dict[str, Any]) -> Any:
            return follower.snapshot().choose(**settings)

        routers = [Router(relay.id, relay.addresses[0]) for relay in choose({"all": True})]
        (folder / "consensus").write_text(consensus(routers))
        with silent.accept()[0], follower:
            print("| Filter | Relays | Median, ms | Worst | Reading every row, ms |\n|---|---:|---:|---:|---:|")
            for settings in [*FILTERS, {"country": "DE", "consensus": folder / "consensus"}]:
                times = [milliseconds(choose, settings) for _ in range(REPEATS)]
                reading = statistics.median(milliseconds(list, choose(settings)) for _ in range(5))
                figures = f"{statistics.median(times):.2f} | {max(times):.2f} | {reading:.1f}"
                print(f"| {settings} | {len(choose(settings))} | {figures} |")
            print(f"Cancelling took {milliseconds(follower.cancel):.2f} ms.")


if __name__ == "__main__":
    main()
