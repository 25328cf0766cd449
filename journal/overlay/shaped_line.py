"""A real node behind a shaped line, a guest that keeps asking, and pings over that line.

PYTHONPATH=tests/faults PROGRAMS=build LINE=2mbit HTTP_MBIT=1 [GUESTS=1] [LINK_S=seconds] \\
    unshare --map-root-user --net --pid --mount-proc --kill-child /usr/bin/python3 journal/overlay/shaped_line.py
"""

import contextlib
import os
import socket
import statistics
import struct
import threading
import time
import unittest

from greedy_peer_test import GET_STATE, HELLO, PROGRESS, frame
from network import PEER_PORT, NetworkTest, need, run


def echo(server: socket.socket) -> None:
    while True:
        server.sendto(*server.recvfrom(64))


def ask(address: str, greeting: bytes) -> None:
    """Dials again whenever the node closes the link for its long queue, or the link is LINK_S old."""
    progress = frame(PROGRESS + struct.pack("<I", 1) + bytes(11))
    while True:
        with contextlib.suppress(OSError), socket.create_connection((address, PEER_PORT)) as link:
            link.sendall(frame(greeting) + progress)
            ends = time.monotonic() + float(os.environ.get("LINK_S", "inf"))
            while time.monotonic() < ends:
                link.sendall(frame(GET_STATE + bytes(8)) + progress)
                time.sleep(0.03)
                with contextlib.suppress(BlockingIOError):
                    link.recv(1 << 20, socket.MSG_DONTWAIT)


class ShapedLine(NetworkTest):
    def test_pings(self) -> None:
        node = self.machine(200)
        node.set("http_mbit", int(os.environ["HTTP_MBIT"]))
        self.make_genesis("--seats", 4, epoch_seconds=300)
        with node.inside():
            run("tc", *f"qdisc add dev eth0 root tbf rate {os.environ['LINE']} burst 3k latency 200ms".split())
            server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((node.addresses[0], 9000))
        node.start("--new")
        need(lambda: node.epoch() == 1, "epoch 1")
        time.sleep(10)
        threading.Thread(target=echo, args=[server], daemon=True).start()
        for _ in range(int(os.environ.get("GUESTS", "1"))):
            greeting = HELLO + b"\x02" + bytes.fromhex(node.status()["network"]) + os.urandom(40) + b"\x00"
            threading.Thread(target=ask, args=[node.addresses[0], greeting], daemon=True).start()
            time.sleep(0.15)
        client = socket.socket(type=socket.SOCK_DGRAM)
        client.settimeout(1)
        began, times = time.monotonic(), []
        while (sent := time.monotonic()) < began + 120:
            client.sendto(b"x", (node.addresses[0], 9000))
            with contextlib.suppress(TimeoutError):
                client.recv(64)
            if sent > began + 40:
                times.append(1000 * (time.monotonic() - sent))
            time.sleep(0.137)
        with node.inside():
            print(run("tc", "-s", "qdisc", "show", "dev", "eth0"))
        print(f"RESULT {sum(ms < 2 for ms in times)} of {len(times)} under 2 ms, median {statistics.median(times):.1f}")


if __name__ == "__main__":
    unittest.main(defaultTest="ShapedLine")
