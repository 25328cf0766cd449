#!/usr/bin/python3
"""Measures what strangers can cost a mirror through each route of the users' jobs, and through the worst mixtures.

Usage: route_load.py PROGRAM FOLDER [SECONDS [LOAD...]], after `month_log RELAYS FOLDER --last-epoch 6`.
The node has default settings, a private network namespace and the first core. The clients have the others.
"""

import asyncio
import collections
import os
import random
import subprocess
import sys
import time
from pathlib import Path

CLIENTS = 64
HELD = "/v1/epochs/held/"
ROUTES = {  # Each question is a new one, where the route allows that.
    "explanation": [HELD + "explanation?relay={id}"],
    "preview": [HELD + "preview?lat=50.1&lon=8.{number}&line={small}e-1"],
    "groups": [HELD + "groups.json?page=1&per_page=3{number}"],
    "round-trips": [HELD + "round-trips.csv?page={small}", HELD + "round-trips.json?relay={id}"],
    "relay": ["/v1/history/relay.json?relay={id}", "/v1/history/relay.csv?relay=nobody{number}"],
    "epochs": ["/v1/history/epochs.json?to={number}"],
    "changes": ["/v1/history/changes.json?country={countries}"],
    "alarms": ["/v1/history/alarms.json?to={number}", HELD + "alarms.csv?country={countries}"],
    "filters": [HELD + "verdict.json?country={countries}"],
    "refresh": [HELD + "statement", *(f"{HELD}refresh/{step}" for step in (1, 3, 7, 26, 72, 180, "new", "all"))],
}
LOADS = ROUTES | {
    "two-epochs": [*ROUTES["explanation"], "/v1/epochs/5/explanation?relay={id}"],
    "two-surveys": [*ROUTES["explanation"], *ROUTES["preview"], ROUTES["preview"][0].replace("held", "5")],
    "all": [target for targets in ROUTES.values() for target in targets],
}


class Crowd:
    def __init__(self, node: tuple[str, int], ids: list[str]) -> None:
        self.node, self.ids = node, ids
        self.statuses: collections.Counter[str] = collections.Counter()
        self.bytes = 0

    async def keep_asking(self, source: str, targets: list[str]) -> None:
        while True:
            target = random.choice(targets).format(
                id=random.choice(self.ids),
                number=random.randrange(1000, 10_000),
                small=random.randrange(1, 200),
                countries=",".join(random.sample(["DE", "US", "NL", "FR", "FI", "SE", "GB", "CA", "PL", "CH"], 5)),
            )
            try:
                await self.ask(source, target)
            except OSError:
                self.statuses["none"] += 1
            await asyncio.sleep(0.1)

    async def ask(self, source: str, target: str) -> None:
        reader, writer = await asyncio.open_connection(*self.node, local_addr=(source, 0))
        try:
            writer.write(f"GET {target} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".encode())
            piece = await reader.readline()
            self.statuses[piece[9:12].decode() or "none"] += 1
            while piece:
                self.bytes += len(piece)
                piece = await reader.read(1 << 16)
        finally:
            writer.close()

    async def load(self, sources: list[str], targets: list[str], seconds: float) -> None:
        await asyncio.wait([asyncio.create_task(self.keep_asking(each, targets)) for each in sources], timeout=seconds)


def main() -> None:
    if os.getpid() != 1:
        private = "unshare --map-root-user --net --pid --mount-proc --kill-child"
        os.execvp("unshare", [*private.split(), sys.executable, *sys.argv])
    program, folder, seconds = Path(sys.argv[1]).resolve(), Path(sys.argv[2]), float([*sys.argv, "60"][3])
    subprocess.run("ip link set lo up && ip route add local 10.0.0.0/8 dev lo", shell=True, check=True)
    own_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [own_core])
    with (folder / "node.log").open("w") as log:
        proc = Path(f"/proc/{subprocess.Popen([program, 'node', '--config', folder / 'node.toml'], stderr=log).pid}")
    os.sched_setaffinity(0, other_cores)

    def cpu_seconds() -> float:
        return sum(map(int, (proc / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    ids = [row.split(",")[0] for row in (folder / "directory.csv").read_text().splitlines()[1:]]
    time.sleep(30)  # It first deals, and makes its history.
    for name in sys.argv[4:] or LOADS:
        crowd, before = Crowd(("127.91.0.1", 7401), ids), cpu_seconds()
        asyncio.run(crowd.load([f"10.0.{client}.1" for client in range(CLIENTS)], LOADS[name], seconds))
        peak = int((proc / "status").read_text().split("VmHWM:")[1].split()[0]) * 1024 / 1e6
        cost = f"{(cpu_seconds() - before) / seconds:4.0%} of a core {crowd.bytes * 8e-6 / seconds:5.2f} Mbit/s"
        print(f"{name:12} {cost} {peak:4.0f} MB so far", dict(sorted(crowd.statuses.items())), flush=True)


if __name__ == "__main__":
    main()
