"""The parts of the peak benchmark, one for each kind of machine. peak_in_namespaces.sh runs them all on one.

FOLDER is from `BUILD/bench/month_log RELAYS FOLDER --mirrors ADDRESS...`, and is good for an hour. Every client holds
the last verdict but one, and refreshes once through BUILD's library. One that ends with an older verdict has none.
"""

import argparse
import ctypes
import fcntl
import hashlib
import json
import os
import random
import shutil
import socketserver
import struct
import sys
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

PORT = 7401
LONGEST_WAIT_S = 30
FAILURES_SHOWN = 5
DRIP_BYTES_A_SECOND = 2500  # Just above what the library gives up on.
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


class Bytes(ctypes.Structure):
    _fields_ = (("data", ctypes.c_void_p), ("size", ctypes.c_size_t))


class Summary(ctypes.Structure):
    _fields_ = (("epoch", ctypes.c_uint32), ("times", ctypes.c_int64 * 2), ("counts", ctypes.c_uint32 * 2))


def serve(options: argparse.Namespace) -> None:
    """Runs a node with default settings, on a copy of the folder."""
    shutil.copytree(options.folder, options.copy)
    config = options.copy / "node.toml"
    config.write_text(config.read_text().replace(f"127.91.0.1:{PORT}", f"0.0.0.0:{PORT}"))
    os.execv(options.build / "driftway-audit", ["driftway-audit", "node", "--config", str(config), "--moved"])


def delay(options: argparse.Namespace) -> None:
    """Makes a device that hands each packet back after half a round trip."""
    os.dup2(os.open("/dev/net/tun", os.O_RDWR), 0)
    fcntl.ioctl(0, TUNSETIFF, struct.pack("16sH22x", options.device.encode(), IFF_TUN | IFF_NO_PI))
    os.execv(options.build / "driftway-delay-line", ["driftway-delay-line", str(options.round_trip_ms * 500_000)])


def collude(options: argparse.Namespace) -> None:
    """Stalls, drips or replays the last epoch's update, and prints each new kind of request that it sees."""
    with urllib.request.urlopen(f"http://{options.honest}:{PORT}/v1/epochs/{options.epoch - 1}/update") as response:
        old = response.read()
    seen: set[bytes] = set()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            request = b" ".join(line for line in self.request.recv(4096).splitlines() if not line.startswith(b"Host:"))
            if request and request not in seen:
                seen.add(request)
                print(request.decode(), flush=True)
            trick = random.choice(options.tricks)
            if trick == "stall":
                self.request.recv(1)
                return
            self.request.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + (old if trick == "replay" else b""))
            while trick == "drip":
                self.request.sendall(bytes(DRIP_BYTES_A_SECOND // 5))
                time.sleep(0.2)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 1024

        def handle_error(self, request: Any, client_address: Any) -> None:
            """Clients hang up on it."""

    Server(("", PORT), Handler).serve_forever()


def refresh(library: ctypes.CDLL, state: bytes, sources: list[str]) -> dict[str, Any]:
    client, now = ctypes.c_void_p(library.driftway_new()), ctypes.c_int64(int(time.time()))
    library.driftway_load(client, Bytes(ctypes.cast(ctypes.c_char_p(state), ctypes.c_void_p), len(state)))
    if sources:
        urls = (ctypes.c_char_p * len(sources))(*(f"http://{source}:{PORT}".encode() for source in sources))
        library.driftway_refresh(client, urls, ctypes.c_size_t(len(sources)), None, None, now)
    else:
        library.driftway_refresh_from_mirrors(client, None, None, now)
    ended, error, summary, saved = time.time(), library.driftway_error(client).decode(), Summary(), Bytes()
    library.driftway_summarize(client, now, ctypes.byref(summary))
    library.driftway_save(client, ctypes.byref(saved))
    digest = hashlib.sha256(ctypes.string_at(saved.data, saved.size)).hexdigest()
    library.driftway_free(client)
    return {"ended": ended, "epoch": summary.epoch, "state": digest, "error": error}


def ask(options: argparse.Namespace) -> None:
    """Starts clients at random times, whether or not earlier ones have finished, and prints a line for each."""
    library = ctypes.CDLL(str(options.build / "libdriftway-audit.so"))
    library.driftway_new.restype = ctypes.c_void_p
    library.driftway_error.restype = ctypes.c_char_p
    states = {name: (options.folder / f"{name}.state").read_bytes() for name in ("hour", "month")}
    clients: list[dict[str, Any]] = [
        {"began": began, "away": "month" if random.random() < options.away_share else "hour"}
        for began in sorted(options.start + random.uniform(0, options.seconds) for _ in range(options.clients))
    ]

    def run(client: dict[str, Any]) -> None:
        client["late"] = time.time() - client["began"]
        client.update(refresh(library, states[client["away"]], options.sources), cpu=time.thread_time())

    threads = [threading.Thread(target=run, args=(client,)) for client in clients]
    for client, thread in zip(clients, threads, strict=True):
        time.sleep(max(0, client["began"] - time.time()))
        thread.start()
    for client, thread in zip(clients, threads, strict=True):
        thread.join(max(0, client["began"] + LONGEST_WAIT_S - time.time()))
    print("\n".join(json.dumps(dict(client)) for client in clients), flush=True)
    os._exit(0)  # Some may still be inside the library.


def report(options: argparse.Namespace) -> None:
    clients = [json.loads(line) for file in options.files for line in file.read_text().splitlines()]
    for client in clients:
        served = client.get("epoch") == options.epoch and client["ended"] - client["began"] <= LONGEST_WAIT_S
        client["wait"] = client["ended"] - client["began"] if served else float("inf")
    for client in [client for client in clients if client["wait"] == float("inf")][:FAILURES_SHOWN]:
        print("Without the verdict:", json.dumps(client)[:500])
    late_s = max(client.get("late", 0) for client in clients)
    print(f"Clients started up to {late_s:.2f} s late, which counts as waiting: their machines should not be busy.")
    cpu_s = [client["cpu"] for client in clients if "cpu" in client]
    print(f"Those that ended took {1000 * sum(cpu_s) / max(len(cpu_s), 1):.0f} ms of CPU each.")
    for away in sorted({client["away"] for client in clients}):
        waits = sorted(client["wait"] for client in clients if client["away"] == away)
        ranks = ", ".join(
            f"{share:.1%} {waits[int(share * (len(waits) - 1))]:.2f} s" for share in (0.5, 0.99, 0.999, 1)
        )
        print(f"Away for one {away}: {len(waits)} clients, {waits.count(float('inf'))} without the verdict; {ranks}")
    states = Counter(client["state"] for client in clients if client.get("epoch") == options.epoch)
    if len(states) > 1:
        sys.exit(f"Clients hold different verdicts of epoch {options.epoch}: {states}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    parts = (serve, delay, collude, ask, report)
    parsers = {part: commands.add_parser(part.__name__, help=part.__doc__) for part in parts}
    for part, each in parsers.items():
        each.set_defaults(part=part)
        if part in (serve, delay, ask):
            each.add_argument("build", type=Path)
        if part in (serve, ask):
            each.add_argument("folder", type=Path)
        if part in (collude, report):
            each.add_argument("--epoch", type=int, default=720, help="the folder's last")
    parsers[serve].add_argument("copy", type=Path)
    parsers[delay].add_argument("device")
    parsers[delay].add_argument("round_trip_ms", type=int)
    parsers[collude].add_argument("honest", help="the address of a node")
    parsers[collude].add_argument("--tricks", nargs="+", default=["stall", "drip", "replay"])
    parsers[ask].add_argument("--clients", type=int, required=True)
    parsers[ask].add_argument("--start", type=float, required=True, help="Unix seconds")
    parsers[ask].add_argument("--seconds", type=float, default=60)
    parsers[ask].add_argument("--away-share", type=float, default=0, help="of clients that last came a month ago")
    parsers[ask].add_argument("--sources", nargs="*", default=[], help="addresses to try in order, and no others")
    parsers[report].add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    options.part(options)


if __name__ == "__main__":
    main()
