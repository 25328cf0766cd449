#!/usr/bin/python3
"""Measures what a large network costs a volunteer's node, which has one relay and one core.

The node is PROGRAM itself, of any release. The other relays are on the nodes of `crowd`, which get the cores that
are left. All run in private network namespaces. Every verdict that the node serves is checked against the seals.
"""

import argparse
import ctypes
import os
import re
import shutil
import sqlite3
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

PUBLIC, LOCAL = "127.0.0.1:7401", "127.0.0.1:7402"
CLONE_NEWNET = 0x4000_0000
EPOCHS_IN_A_RUN = 24  # As in src/store/differences.h.
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def options() -> argparse.Namespace:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=path)
    parser.add_argument("folder", type=path, help="a new one, for the stores and the logs")
    parser.add_argument("--crowd", type=path, default="build/bench/crowd")
    parser.add_argument("--relays", type=int, default=30_000)
    parser.add_argument("--nodes", type=int, default=3, help="of the crowd. Allow a core for each")
    parser.add_argument("--rules", default="5", help="release 0.4.0 needs 4")
    parser.add_argument("--seed", default="1", help="of the world")
    parser.add_argument("--epochs", type=int, default=3, help="before routes are used. The disk settles after 24")
    parser.add_argument("--epoch-seconds", type=int, help="by default, enough for an idle machine")
    parser.add_argument("--starts", type=int, default=1, help="how often to time a restart and a new node")
    return parser.parse_args()


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def show(name: str, value: float, unit: str) -> None:
    print(f"{name}: {value:.2f} {unit}", flush=True)


def start_crowd(given: argparse.Namespace) -> None:
    """Leaves this process in a namespace of its own, with one line to the crowd's."""
    seconds = given.epoch_seconds or max(12, given.relays // 1_400)
    crowd = [
        given.crowd,
        "--folder",
        ".",
        "--relays",
        str(given.relays),
        "--seed",
        given.seed,
        "--nodes",
        str(given.nodes),
    ]
    timing = f"--epoch-seconds {seconds} --warm-up-seconds {seconds}"
    subprocess.run([*crowd, "found", "--rules", given.rules, *timing.split()], check=True)
    shell("ip link set lo up; ip route add local 10.0.0.0/8 dev lo")
    for index in map(str, range(given.nodes)):
        with open(f"crowd-{index}.log", "w") as log:
            pid = subprocess.Popen([*crowd, "run", index], stderr=log).pid
    Path("crowd").symlink_to(f"/proc/{pid}/ns/net")
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("cannot make a network namespace")
    shell(f"ip link set lo up; ip link add line up type veth peer name line netns {pid}")
    shell("nsenter --net=crowd sh -ec 'ip address add 192.168.0.1/24 dev line; ip link set line up'")
    shell("ip address add 192.168.0.2/24 dev line; ip route add 10.0.0.0/8 via 192.168.0.1")


def last_sealed() -> int:
    return max(map(int, re.findall(r"epoch (\d+): sealed", Path("node.log").read_text())), default=-1)


def line_megabytes() -> float:
    row = next(row for row in Path("/proc/self/net/dev").read_text().splitlines() if "line:" in row)
    return int(row.split(":")[1].split()[0]) / 1e6


def is_served(url: str, while_: tuple[int, ...] = (429, 503)) -> bool:
    """False while the node is down, behind or busy. A release may lack a route, which is then said."""
    try:
        with HTTP.open(f"http://{url}", timeout=300) as response:
            response.read()
    except urllib.error.HTTPError as refusal:
        cause = refusal.read().decode().strip()
        if refusal.code in while_ and "no route" not in cause:
            return False
        print(f"{url} is refused: {cause}")
    except OSError:
        return False
    return True


class Node:
    def __init__(self, program: Path, *flags: str) -> None:
        with open("node.log", "a") as log:
            self.process = subprocess.Popen([program, "node", "--config", "node.toml", *flags], stderr=log)
        self.program = program
        self.proc = Path(f"/proc/{self.process.pid}")

    def seconds_until(self, is_done: Callable[[], bool]) -> float:
        began = time.monotonic()
        while not is_done():
            if self.process.poll() is not None or time.monotonic() > began + 900:
                sys.exit("the node has stopped or is stuck: see node.log")
            time.sleep(0.05)
        return time.monotonic() - began

    def seconds_until_served(self, url: str) -> float:
        return self.seconds_until(lambda: is_served(url))

    def await_seal(self, epoch: int) -> None:
        self.seconds_until(lambda: last_sealed() >= epoch)

    def cpu_seconds(self) -> float:
        return sum(map(int, (self.proc / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def take_peak_megabytes(self) -> float:
        peak = int((self.proc / "status").read_text().split("VmHWM:")[1].split()[0])
        (self.proc / "clear_refs").write_text("5")
        return peak * 1024 / 1e6

    def check_and_stop(self, relays: int) -> None:
        fetch = [str(self.program), "fetch", "--no-state", "--checkpoint", "genesis", "--from", PUBLIC]
        if subprocess.run(fetch, check=True, capture_output=True).stdout.count(b"\n") < relays / 2:
            sys.exit("the node's verdict verifies under half of the relays")
        self.process.terminate()
        self.process.wait()


def urls_of(relay: str) -> list[str]:
    epoch = ["", "/verdict", "/verdict.csv", "/verdict.json", "/verdict.geojson", "/verdict.csv?country=DE"]
    epoch += ["/bundle", "/update", "/statement", "/seal", "/decision", "/block", "/openings", "/state"]
    epoch += [f"/explanation?relay={relay}", "/groups.csv?country=FI"]
    public = [f"/v1/epochs/held{route}" for route in epoch]
    public += ["/v1/genesis", "/v1/handovers?from=0"]
    local = ["/", "/v1/progress", "/v1/epochs/held/overview", "/v1/status", "/v1/relays", "/metrics"]
    # The public address would ration these.
    local += [f"/v1/epochs/held/{route}" for route in ("preview?lat=50.1&lon=8.7", "round-trips.csv?page=1")]
    local += [
        f"/v1/history/{sheet}" for sheet in (f"relay.csv?relay={relay}", "epochs.csv", "alarms.csv", "changes.json")
    ]
    local += [f"/v1/epochs/1/{route}" for route in ("verdict.json", f"explanation?relay={relay}")]
    local += [f"/v1/epochs/held/{route}" for route in (f"partners?relay={relay}", f"reports/0?hash={0:064}")]
    local += [f"/v1/epochs/held/explanation?relay={relay}"]  # Last, so that it is held until the node judges.
    return [PUBLIC + route for route in public] + [LOCAL + route for route in local]


def measure_epochs(node: Node, epochs: int) -> None:
    node.await_seal(1)  # Epoch 0 has no reports, and epoch 1 no past.
    cpu, line = node.cpu_seconds(), line_megabytes()
    node.await_seal(epochs)
    if Path("node.log").read_text().count("close, incomplete") > 1:
        sys.exit("an epoch was incomplete: the crowd needs more cores, or longer epochs")
    show("CPU an epoch", (node.cpu_seconds() - cpu) / (epochs - 1), "s")
    show("in an epoch", (line_megabytes() - line) / (epochs - 1), "MB")
    show("peak memory, no route used", node.take_peak_megabytes(), "MB")


def measure_routes(node: Node) -> None:
    peaks = []
    relay = Path("directory.csv").read_text().splitlines()[1].split(",")[0]
    for url in urls_of(relay):
        seconds = node.seconds_until_served(url)
        peaks.append(node.take_peak_megabytes())
        print(f"  {url[len(PUBLIC) :][:44]:44} {seconds:6.2f} s {peaks[-1]:5.0f} MB", flush=True)
    show("explanation after the other routes", seconds, "s")
    last = last_sealed() + 2  # A whole epoch, with all that the routes have left in memory.
    Path(f"pause-in-{last + 1}").touch()
    node.await_seal(last)
    node.seconds_until(lambda: is_served(f"{LOCAL}/v1/epochs/{last}/alarms.csv", while_=(404,)))
    show("peak memory, every route used", max(*peaks, node.take_peak_megabytes()), "MB")
    # Epochs are so short here that the one above may have waited for the node's own judging.
    node.seconds_until_served(f"{LOCAL}/v1/epochs/1/partners?relay={relay}")
    show("first explanation, on an idle node", node.seconds_until_served(urls_of(relay)[-1]), "s")


def measure_disk(epochs: int) -> None:
    """Of the oldest epochs, whose states are differences if the node has run for long enough."""
    last = min(epochs, EPOCHS_IN_A_RUN - 1)
    with closing(sqlite3.connect("file:data/log.sqlite?mode=ro", uri=True)) as log:
        query = "SELECT kind, sum(length(value)) FROM entries WHERE kind >= 0 AND epoch BETWEEN 2 AND ? GROUP BY kind"
        tables = {kind: size / (last - 1) / 1e6 for kind, size in log.execute(query, [last])}
        (sealed,) = log.execute("SELECT max(epoch) - 1 FROM entries").fetchone()
    history = 0.0
    for file in Path("data").glob("history-*.sqlite"):
        with closing(sqlite3.connect(file)) as index:
            history += index.execute("SELECT sum(length(value)) FROM entries").fetchone()[0] / sealed / 1e6
    for name, size in ("state", tables[2]), ("block", tables[5]), ("verdict", tables[8]), ("history", history):
        show(f"  {name}", size, "MB")
    show("disk kept an epoch", sum(tables.values()) + history, "MB")


def measure_start(name: str, node: Node, relays: int) -> None:
    """The paused epoch has no pledges, so once it is due no node of version 5 calls anything `latest`."""
    line, sealed, logged = line_megabytes(), last_sealed(), len(Path("node.log").read_text())

    def is_level() -> bool:
        has_caught_up = f"caught up with the network at epoch {sealed + 1}" in Path("node.log").read_text()[logged:]
        return has_caught_up and is_served(f"{PUBLIC}/v1/epochs/{sealed}/seal", while_=(404, 429, 503))

    show(name, node.seconds_until(is_level), "s")
    show("  CPU", node.cpu_seconds(), "s")
    show("  in", line_megabytes() - line, "MB")
    show("  peak memory", node.take_peak_megabytes(), "MB")
    node.check_and_stop(relays)


def main() -> None:
    given = options()
    if os.getpid() != 1:
        private = "unshare --map-root-user --net --pid --mount-proc --kill-child"
        os.execvp("unshare", [*private.split(), sys.executable, *sys.argv])
    given.folder.mkdir()
    os.chdir(given.folder)
    own_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores or [own_core])
    start_crowd(given)
    os.sched_setaffinity(0, [own_core])

    node = Node(given.program, "--new")
    measure_epochs(node, given.epochs)
    measure_routes(node)
    node.check_and_stop(given.relays)
    for _ in range(given.starts):
        measure_start("restart", Node(given.program), given.relays)
    measure_disk(given.epochs)
    shell("nsenter --net=crowd tc qdisc add dev line root tbf rate 10mbit burst 30000 latency 100ms")
    for _ in range(given.starts):
        shutil.rmtree("data")
        measure_start("new node at 10 Mbit/s", Node(given.program, "--recover"), given.relays)


if __name__ == "__main__":
    main()
