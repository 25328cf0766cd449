"""Times a whole run through each interface: it starts, refreshes from a node on loopback, saves, and lists Germany.

Usage: interface_time.py FOLDER BUILD..., where `BUILD/bench/month_log RELAYS FOLDER --last-epoch 5` has just finished.
The first build's node serves. The builds take turns, so give an earlier release's second to compare the two.
"""

import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from fetch_cost import NODE, start

ROOT = Path(__file__).resolve().parents[2]
REPEATS = 15
PYTHON_USER = """
import sys
from driftway_audit import Follower
with Follower(state=sys.argv[1], sources=sys.argv[2]) as follower:
    follower.wait()
    follower.check_refresh()
    print(*(relay.id for relay in follower.snapshot().choose(country="DE")))
"""


def commands_of(build: Path, scratch: Path, state: Path) -> dict[str, list[str | Path]]:
    scratch.mkdir()
    subprocess.check_output(["cmake", "--install", build, "--component", "python", "--prefix", scratch])
    commands: dict[str, list[str | Path]] = {
        "The command": [build / "driftway-audit", "fetch", "--state", state, "--from", NODE, "--country", "DE"],
        "Python": ["env", f"PYTHONPATH={scratch}", sys.executable, "-c", PYTHON_USER, state, NODE],
    }
    libraries = {"C, shared": [f"-L{build}", f"-Wl,-rpath,{build}", "-ldriftway-audit"]}
    if (archive := build / "static/lib/libdriftway-audit.a").exists():
        libraries["C, static"] = [str(archive), "-lstdc++", "-lm"]
    for name, library in libraries.items():
        source = ROOT / "examples/verified_relays.c"
        subprocess.run(["cc", "-I", ROOT / "src/capi", source, *library, "-o", scratch / name], check=True)
        commands[name] = [scratch / name, state.with_suffix(""), "DE", NODE]
    return commands


def main() -> None:
    folder, *builds = (Path(word).resolve() for word in sys.argv[1:])
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        start(stack, [builds[0] / "driftway-audit", "node", "--config", folder / "node.toml"], NODE)
        trusted, state = scratch / "client", scratch / "client.state"
        make = ["checkpoint", "--genesis", str(folder / "genesis"), "--node", NODE, "--out", str(trusted)]
        subprocess.run([builds[0] / "driftway-audit", *make], check=True, capture_output=True)
        commands = {
            (name, build): command
            for place, build in enumerate(builds)
            for name, command in commands_of(build, scratch / str(place), state).items()
        }
        print("| Start | Interface | Build | Median, ms | Worst |\n|---|---|---|---:|---:|")
        for away, origin in (("An hour ago", folder / "hour.state"), ("New", trusted)):
            times: dict[tuple[str, Path], list[float]] = {key: [] for key in sorted(commands)}
            for key in [*times] * REPEATS:
                shutil.copy(origin, state)
                began = time.perf_counter()
                subprocess.run(commands[key], check=True, capture_output=True)
                times[key].append(1000 * (time.perf_counter() - began))
                if state.read_bytes() == origin.read_bytes():
                    sys.exit(f"{key} took no new verdict")
            for (name, build), each in times.items():
                print(f"| {away} | {name} | {build} | {statistics.median(each):.0f} | {max(each):.0f} |")


if __name__ == "__main__":
    main()
