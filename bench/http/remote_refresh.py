"""Measures a default node's CPU for each hourly refresh by remote clients, on the path that `http_mbit` paces.

The node follows a copy of a log in a network namespace of its own. Clients come at random times over a veth pair, each
from another address on a new connection. The node's CPU includes the kernel's work on the packets that it sends, up to
the client's socket, less what it uses when idle. That varies, so the server's thread is also given alone.
The useful share is that of whole answers in all that the node sent: first of HTTP's bytes, then of the packets'.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

NODE, PORT = "10.0.0.1", 7401
CLIENTS = (f"10.1.{number // 250 % 250}.{number % 250 + 1}" for number in itertools.count())


def ip(commands: str, *prefix: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


def start_node(options: argparse.Namespace, folder: Path) -> int:
    shutil.copytree(options.log / "data", folder / "data")
    config = folder / "node.toml"
    config.write_text(f'genesis = "{options.log.resolve()}/genesis"\ndata = "data"\npublic_http = "0.0.0.0:{PORT}"\n')
    command = ["unshare", "--net", options.program, "node", "--config", config]
    pid = subprocess.Popen(command, stderr=subprocess.DEVNULL).pid  # It ends with the namespace.
    time.sleep(1)
    ip(f"link add clients up type veth peer name line netns {pid}\n")
    ip("link set lo up\naddress add 10.0.0.2/24 dev clients\nroute add local 10.1.0.0/16 dev lo\n")
    line = f"link set line up gso_max_segs 1\naddress add {NODE}/24 dev line\nroute add default via 10.0.0.2\n"
    ip(line, "nsenter", "--net", "--target", str(pid))
    return pid


def cpu_microseconds(pid: int) -> Counter[str]:
    """By thread."""
    files = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return Counter({path.parent.name: int(path.read_text().split()[0]) // 1000 for path in files})


def packets_bytes() -> int:
    """That the node has sent."""
    (link,) = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link", "show", "clients"]))
    return int(link["stats64"]["rx"]["bytes"])


class Answer(NamedTuple):
    body: bytes | None  # Unless the node was busy.
    size: int
    wait_s: float


async def refresh(address: str, path: str, delay: float = 0) -> Answer:
    await asyncio.sleep(delay)
    started = time.monotonic()
    reader, writer = await asyncio.open_connection(NODE, PORT, local_addr=(address, 0))
    writer.write(f"GET {path} HTTP/1.1\r\nHost: {NODE}\r\n\r\n".encode())
    head = await reader.readuntil(b"\r\n\r\n")
    assert head.split()[1] in (b"200", b"429", b"503"), head
    length = head.partition(b"Content-Length: ")[2].split()
    body = await (reader.readexactly(int(length[0])) if length else reader.read())
    writer.close()
    return Answer(body if head.split()[1] == b"200" else None, len(head + body), time.monotonic() - started)


async def measure(options: argparse.Namespace, pid: int) -> None:
    await asyncio.sleep(options.settle)
    path = f"/v1/epochs/{options.epoch}/{options.file}"
    expected = (await refresh(next(CLIENTS), path)).body
    assert expected
    for rate in options.rates:
        before = cpu_microseconds(pid)
        await asyncio.sleep(options.seconds)
        idle = cpu_microseconds(pid) - before
        delays = sorted(random.uniform(0, options.seconds) for _ in range(rate * options.seconds))
        before, started, bytes_before = cpu_microseconds(pid), time.monotonic(), packets_bytes()
        clients = (refresh(next(CLIENTS), path, delay) for delay in delays)
        answers = await asyncio.gather(*clients)
        seconds = time.monotonic() - started
        used = cpu_microseconds(pid) - before
        cpu = used.total() - idle.total() * seconds / options.seconds
        assert all(body in (None, expected) for body, _, _ in answers)
        waits = sorted(wait for body, _, wait in answers if body)
        useful = sum(answer.size for answer in answers if answer.body)
        print(
            f"{len(expected)} bytes, {rate} offered a second: {len(waits) / seconds:.1f} served,",
            f"{1 - len(waits) / len(answers):.1%} refused, wait at 99% {1000 * waits[len(waits) * 99 // 100]:.0f} ms,",
            f"useful {useful / sum(answer.size for answer in answers):.1%}",
            f"and {useful / (packets_bytes() - bytes_before):.1%},",
            f"{cpu / len(waits):.0f} us of CPU for each served,",
            f"{max((used - idle).values()) / len(waits):.0f} on the server's thread",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path, help="a folder that bench/month_log wrote")
    parser.add_argument("--program", default="build/driftway-audit")
    parser.add_argument("--epoch", type=int, default=720)
    parser.add_argument("--file", default="refresh/1", help="release 0.3.0 has only update")
    parser.add_argument("--rates", type=int, nargs="+", default=[7, 30, 148])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--settle", type=int, default=5, help="seconds for the node to start")
    options = parser.parse_args()
    if os.getpid() != 1:
        namespaces = ["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(measure(options, start_node(options, Path(folder))))


if __name__ == "__main__":
    main()
