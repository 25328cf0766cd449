import contextlib
import os
import socket
import subprocess
import unittest

from known_bugs import promise
from network import PROGRAM, PUBLIC_PORT, NetworkTest, need, until


class ResourcesTest(NetworkTest):
    def test_idle_clients_leave_the_node_descriptors_for_its_store(self):
        files = 600
        node = self.machine()
        self.make_genesis(epoch_seconds=3)
        node.program = self.folder / "limited"
        node.program.write_text(f'#!/bin/sh\nulimit -n {files}\nexec {PROGRAM} "$@"\n')
        node.program.chmod(0o700)
        node.start("--new")
        need(lambda: node.latest() >= 1, "a verdict")
        for _ in range(files):
            with node.inside(), contextlib.suppress(OSError):  # Those that are too many are refused.
                client = self.enterContext(socket.create_connection(("10.0.1.1", PUBLIC_PORT), 10, ("127.0.0.1", 0)))
                client.sendall(b"GET /v1/genesis HTTP/1.1\r\nHost: localhost\r\n\r\n")
                promise(len(os.listdir(f"/proc/{node.process.pid}/fd")) < files - 50, "clients took the descriptors")
                client.recv(1)
        sealed = node.latest()
        promise(until(lambda: node.latest() > sealed), "the node does not go on")
        promise("limit on open files" in node.log.read_text(), "the operator is not told")

    def test_a_log_that_nobody_reads_does_not_stop_the_node(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3)
        (node.folder / "genesis.bin").write_bytes(self.genesis.read_bytes())
        reader, writer = os.pipe()
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, bytes(4096))
        os.set_blocking(writer, True)
        with node.inside():
            node.process = subprocess.Popen([PROGRAM, "node", "--config", node.config, "--new"], stderr=writer)
        promise(until(lambda: node.latest() >= 1, 60), "the node waits for its log")
        while b"lines were dropped" not in os.read(reader, 1 << 16):
            pass


if __name__ == "__main__":
    unittest.main()
