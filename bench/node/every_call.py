#!/usr/bin/python3
"""Times every route, command and library call on a log that `BUILD/bench/month_log RELAYS LOG --last-epoch 4` has
written within the hour. It fails if docs/openapi.yaml or `--help` has one that it lacks.

Each row has the elapsed time, the processor time and the peak memory of the node and the command together, and for a
route the time of the same request again. The node has just started, so it has no notes of its last judging:
volunteer.py times an explanation with them. All runs in a private network namespace.
"""

import argparse
import csv
import importlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

from volunteer import HTTP, Node

LOCAL = "127.91.0.1:7402"
OPENAPI = Path(__file__).resolve().parents[2] / "docs/openapi.yaml"
NEED_A_STALL = {"/v1/restarts/{first}", "/v1/endorsements", "restart"}  # bench/restart times these.
STEPS = ("1", "26", "new")
ZERO = "0" * 64

Cost = tuple[float, float, str]  # A command's own seconds of CPU and megabytes, and a remark.


def requests_about(relay: str) -> list[str]:
    queries = {
        "explanation": f"?relay={relay}",
        "preview": "?lat=50.1&lon=8.7",
        "partners": f"?relay={relay}",
        "{relay}": f"?hash={ZERO}",
        "relay": f"?relay={relay}",
        "round-trips": "?page=1",
    }
    targets = []
    for path in re.findall(r"(?m)^  (/\S*):$", OPENAPI.read_text()):
        target = path + queries.get(Path(path).stem, "")
        for step in [] if path in NEED_A_STALL else STEPS if "{step}" in path else STEPS[:1]:
            targets.append(target.format(epoch="held", step=step, file="index.html", relay=0))
    others = ("verdict.csv?country=DE", "preview?lat=39&lon=-77.5", "round-trips.csv?country=IS")
    return targets + [f"/v1/epochs/held/{other}" for other in others]


def commands_about(relay: str) -> dict[str, str]:
    client = f"--checkpoint genesis --from {LOCAL}"
    study = f"--roster study/roster.csv --beacon {ZERO} --state study/state"
    return {
        "keygen": "keygen directory.key",
        "init": "init --dir out --id one --address 127.0.0.1 --country DE --lat 50.1 --lon 8.7",
        "init --restore": f"init --restore --dir backup {client}",
        "init --fleet, all relays": "init --fleet fleet.csv --dir fleet --network launch --force",
        "genesis": f"genesis --network launch --seed {ZERO} --first-close {time.gmtime().tm_year + 1}-01-01T00:00:00Z"
        " --out launched --force fleet/*/request.csv",
        "directory": "directory --directory directory.csv --genesis genesis --key directory.key --out signed --force",
        "request": "request --config node.toml --network month",
        "status": "status --config node.toml",  # This and the next two fail, since nobody answers its probes.
        "status --fleet": "status --fleet machines.csv",
        "doctor": "doctor --config node.toml",
        "explain": f"explain --config node.toml {relay}",
        "preview": "preview --config node.toml --lat 52.4 --lon 4.9",
        "watch": f"watch --once --state watched {client} {relay}",
        "watch --fleet, all relays": f"watch --once --state all-watched {client} --fleet directory.csv",
        **{
            f"history {what.split()[0]}": f"history {what} --config node.toml"
            for what in (f"relay {relay}", "epochs", "changes", "alarms", "groups", "round-trips")
        },
        "export": "export --genesis genesis --data data --out exported",
        "export --node": f"export --genesis genesis --node {LOCAL} --out downloaded",
        "recompute --file": "recompute --genesis genesis --file exported",
        "explain --file": f"explain --checkpoint genesis --file exported {relay}",
        "checkpoint": f"checkpoint --genesis genesis --node {LOCAL} --out checkpoint",
        "fetch, new": f"fetch --no-state --checkpoint checkpoint --from {LOCAL} --country DE",
        "fetch, hourly": f"fetch --state hourly --from {LOCAL} --country DE",
        "fetch --all --diagnostics": f"fetch --state hourly --from {LOCAL} --all --diagnostics",
        "schedule": f"schedule {study}",
        "judge": f"judge {study} --rtts study/rtts.csv",
        "fit": "fit --hosts study/roster.csv --rtts study/rtts.csv",
    }


def write_fleet(relays: list[dict[str, str]]) -> None:
    rows = [f"m{row // 30},{relay['id']},{relay['address']},DE,50.1,8.7\n" for row, relay in enumerate(relays)]
    Path("fleet.csv").write_text("machine,id,address,country,lat,lon\n" + "".join(rows))
    machines = [f"{row.split(',')[0]},{LOCAL}\n" for row in rows]  # The one node answers for them all.
    Path("machines.csv").write_text("machine,monitor\n" + "".join(machines))
    Path("backup").mkdir()
    for key in Path("keys").iterdir():
        shutil.copy(key, f"backup/{key.name}.key")
    shutil.copy("hour.state", "hourly")


def ask(target: str) -> Cost:
    try:
        with HTTP.open(f"http://{LOCAL}{target}", b"junk" if target == "/v1/reports" else None, 600) as response:
            return 0, 0, f"{len(response.read()):,} bytes"
    except urllib.error.HTTPError as refusal:
        return 0, 0, f"status {refusal.code}"


def run(program: Path, arguments: str) -> Cost:
    timed = f"/usr/bin/time --quiet --output cost --format '%U %S %M' {program} {arguments} >/dev/null 2>>commands.log"
    status = subprocess.run(timed, shell=True, check=False).returncode
    user, system, kibibytes = map(float, Path("cost").read_text().split())
    return user + system, kibibytes * 1024 / 1e6, f"status {status}" if status else ""


def library_calls(build: Path) -> dict[str, Callable[[], object]]:
    """Through the Python package, and so through the C library. Each needs those before it."""
    subprocess.check_output(["cmake", "--install", build, "--component", "python", "--prefix", "python"])
    sys.path.insert(0, "python")
    library = importlib.import_module("driftway_audit")
    shutil.copy("hour.state", "followed")
    follower = library.Follower(state="followed", sources=LOCAL)
    follower.wait()
    everybody = follower.snapshot().choose(all=True)

    def follow(**settings: object) -> None:
        with library.Follower(sources=LOCAL, **settings) as another:
            another.wait()
            another.check_refresh()

    return {
        "follow, new": lambda: follow(checkpoint="genesis", no_state=True),
        "follow, hourly": lambda: follow(state="hour.state"),
        "snapshot": follower.snapshot,
        "choose, a country": lambda: follower.snapshot().choose(country="DE"),
        "choose, not in a group": lambda: follower.snapshot().choose(not_in="@five-eyes"),
        "pick": everybody.pick,
        "read all relays": lambda: list(everybody),
        "cancel": follower.cancel,
    }


def call(work: Callable[[], object]) -> Cost:
    began = time.process_time()
    work()
    return time.process_time() - began, 0, ""


def measure(name: str, node: Node, work: Callable[[], Cost], again: bool = False) -> None:
    node.take_peak_megabytes()
    node_cpu, began = node.cpu_seconds(), time.perf_counter()
    cpu, megabytes, remark = work()
    ended, cpu = time.perf_counter(), cpu + node.cpu_seconds() - node_cpu
    memory = f"{node.take_peak_megabytes():.0f}" + (f" + {megabytes:.0f}" if megabytes else "")
    if again:
        began_again = time.perf_counter()
        work()
        remark += f", again {1000 * (time.perf_counter() - began_again):.1f} ms"
    print(f"| {name} | {1000 * (ended - began):.1f} | {1000 * cpu:.0f} | {memory} | {remark} |", flush=True)


def await_rest(node: Node) -> None:
    while True:
        before = node.cpu_seconds()
        time.sleep(12)  # Longer than any of its chores pauses.
        if node.cpu_seconds() - before < 1:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=lambda text: Path(text).resolve())
    parser.add_argument("log", type=Path)
    parser.add_argument("--only", default="", help="a regular expression for the rows' names")
    given = parser.parse_args()
    if os.getpid() != 1:
        private = "unshare --map-root-user --net --pid --mount-proc --kill-child"
        os.execvp("unshare", [*private.split(), sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    program = given.build / "driftway-audit"

    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(shutil.copytree(given.log, Path(scratch) / "log"))
        with open("directory.csv") as file:
            relays = list(csv.DictReader(file))
        commands = commands_about(relays[0]["id"])
        listed = re.findall(r"(?m)^  ([a-z]+) ", subprocess.check_output([program, "--help"], text=True))
        if lacking := set(listed) - {each.split()[0] for each in commands.values()} - NEED_A_STALL - {"node"}:
            sys.exit(f"nothing times {lacking}")
        write_fleet(relays)
        if any(re.search(given.only, name) for name in ("schedule", "judge", "fit")):
            Path("study").mkdir()
            subprocess.run([given.build / "bench/study_files", str(len(relays)), "study"], check=True)

        print("| Call | ms | CPU, ms | Peak, MB | |\n|---|--:|--:|--:|---|")
        node = Node(program, "--moved")  # Or it would take the copy for a backup.
        print(f"| node | {1000 * node.seconds_until_served(f'{LOCAL}/v1/epochs/latest'):.0f} | | | |")
        await_rest(node)
        rows = [
            (re.sub("(relay|hash)=[0-9a-f]+", r"\1", each), partial(ask, each))
            for each in requests_about(relays[0]["id"])
        ]
        rows += [(name, partial(run, program, arguments)) for name, arguments in commands.items()]
        for name, work in rows:
            if re.search(given.only, name):
                measure(name, node, work, again=name.startswith("/"))
        for name, function in library_calls(given.build).items():
            if re.search(given.only, name):
                measure(name, node, partial(call, function))


if __name__ == "__main__":
    main()
