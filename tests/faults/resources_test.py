import contextlib
import fcntl
import math
import os
import pty
import select
import signal
import socket
import struct
import subprocess
import termios
import unittest

from known_bugs import promise
from network import PROGRAM, PUBLIC_PORT, NetworkTest, need, run, until

READERS_SIDE_BYTES = 4095


def fill(stream):
    """Returns how many bytes it took."""
    size = 0
    os.set_blocking(stream, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            size += os.write(stream, bytes(4096))
    os.set_blocking(stream, True)
    return size


def fill_terminal(reader, writer, most=math.inf):
    """Writes while the terminal polls as writable, and returns how many bytes that took.

    The kernel moves the first bytes to the reader's side in its own time, and the room left depends on that.
    """
    size = os.write(writer, bytes(READERS_SIDE_BYTES))
    need(lambda: fcntl.ioctl(reader, termios.FIONREAD, bytes(4)) == struct.pack("i", size), "the terminal")
    while size < most and select.select([], [writer], [], 0)[1]:
        size += os.write(writer, bytes(1))
    return size


def take_terminal():
    fcntl.ioctl(2, termios.TIOCSCTTY, 0)


class ResourcesTest(NetworkTest):
    def test_status_fails_while_the_disk_is_full(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3)
        node.data.mkdir(exist_ok=True)
        run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", node.data)
        self.addCleanup(run, "umount", "--lazy", node.data)
        node.start("--new")
        need(lambda: node.tool("status").returncode == 0, "a healthy node")
        room = os.statvfs(node.data)
        (node.data / "filler").write_bytes(bytes(room.f_bavail * room.f_frsize - 9_000_000))
        done = node.tool("status")
        self.assertEqual((done.returncode, "its disk is full" in done.stderr), (1, True), done.stderr)
        (node.data / "filler").unlink()
        need(lambda: node.tool("status").returncode == 0, "a healthy node")

    def test_status_and_doctor_say_that_real_time_priority_was_denied(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3)
        node.program = self.folder / "limited"
        node.program.write_text(f'#!/bin/sh\nexec prlimit --rtprio=0 setpriv --bounding-set=-sys_nice {PROGRAM} "$@"\n')
        node.program.chmod(0o700)
        node.start("--new")
        node.program = PROGRAM
        need(lambda: node.tool("status").returncode == 0, "a healthy node")
        self.assertRegex(node.tool("status").stdout, "(?m)^probes .*denied it real-time priority")
        self.assertRegex(node.tool("doctor").stdout, "(?m)^warn .*denied it real-time priority")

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

    def start_logging_to(self, node, log, **options):
        (node.folder / "genesis.bin").write_bytes(self.genesis.read_bytes())
        with node.inside():
            node.process = subprocess.Popen([PROGRAM, "node", "--config", node.config, "--new"], stderr=log, **options)

    def test_a_log_that_nobody_reads_does_not_stop_the_node(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3)
        reader, writer = os.pipe()
        fill(writer)
        self.start_logging_to(node, writer)
        promise(until(lambda: node.latest() >= 1, 60), "the node waits for its log")
        while b"relays hosted" not in os.read(reader, 1 << 16):
            pass

    def test_a_terminal_that_nobody_reads_and_that_then_closes_does_not_stop_the_node(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3)
        reader, writer = pty.openpty()
        # It then polls as writable, but has no room for a line.
        fill_terminal(reader, writer, most=fill_terminal(*pty.openpty()) - 20)
        self.start_logging_to(node, writer, start_new_session=True, preexec_fn=take_terminal)
        promise(until(lambda: node.latest() >= 1, 60), "the node waits for its terminal")
        os.close(reader)
        sealed = node.latest()
        promise(until(lambda: node.latest() > sealed, 60), "the node ended with its terminal")

    def test_a_node_that_cannot_start_exits_though_nobody_reads_why(self):
        node = self.machine()
        self.make_genesis()
        node.config.write_text("nonsense")
        _, writer = os.pipe()
        fill(writer)
        self.start_logging_to(node, writer)
        promise(until(lambda: node.process.poll() == 1, 20), "the node hangs")

    def test_no_file_takes_the_place_of_a_closed_log(self):
        node = self.machine()
        self.make_genesis()
        self.start_logging_to(node, None, preexec_fn=lambda: os.closerange(0, 3))
        need(lambda: node.epoch() >= 0, "the node")
        for stream in range(3):
            self.assertEqual(os.readlink(f"/proc/{node.process.pid}/fd/{stream}"), "/dev/null")

    def test_only_a_signal_to_stop_ends_the_node(self):
        (node,) = self.launch(1, epoch_seconds=3)
        for count, stray in enumerate((signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2), 1):
            node.process.send_signal(stray)
            promise(
                until(lambda n=count: node.log.read_text().count("ignoring signal") == n, 20), f"{stray!r} ended it"
            )
        node.stop()
        self.assertEqual(node.process.returncode, 0)


if __name__ == "__main__":
    unittest.main()
