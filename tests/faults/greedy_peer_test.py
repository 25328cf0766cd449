import contextlib
import os
import socket
import struct
import time
import unittest

from known_bugs import promise
from network import PEER_PORT, Machine, NetworkTest, need

HELLO, PROGRESS, GET_STATE = b"\x00", b"\x02", b"\x10"


def frame(message: bytes) -> bytes:
    return struct.pack("<I", len(message)) + message


class GreedyPeerTest(NetworkTest):
    def test_a_node_that_is_probing_serves_less_than_a_thin_line_carries(self):
        self.ask_greedily(self.machine(200), burst=13_000_000, rate=700_000)

    def test_a_node_that_is_told_of_a_thinner_line_serves_less_still(self):
        node = self.machine(200)
        node.set("http_mbit", 1)
        self.ask_greedily(node, burst=2_600_000, rate=140_000)

    def ask_greedily(self, node: Machine, burst: int, rate: int) -> None:
        self.make_genesis("--seats", 4, epoch_seconds=240)
        node.start("--new")
        need(lambda: node.epoch() == 1, "epoch 1")
        time.sleep(8)  # The probing begins after 6 s.
        link = self.enterContext(socket.create_connection((node.addresses[0], PEER_PORT), timeout=0.05))
        greeting = HELLO + b"\x02" + bytes.fromhex(node.status()["network"]) + os.urandom(40) + b"\x00"
        link.sendall(frame(greeting) + frame(PROGRESS + struct.pack("<I", 1) + bytes(11)))

        began, received = time.monotonic(), 0
        while time.monotonic() < began + 8:
            with contextlib.suppress(TimeoutError):
                link.sendall(4 * frame(GET_STATE + bytes(8)))
                received += len(link.recv(1 << 22))
        self.assertGreater(received, 1_000_000)
        promise(received < burst + rate * (time.monotonic() - began), f"one guest took {received} bytes")


if __name__ == "__main__":
    unittest.main()
