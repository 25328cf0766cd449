"""A directory file that is bad, unreadable for a while, or on a mount that hangs."""

import os
import resource
import signal
import unittest

from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, until


class DirectoryTest(NetworkTest):
    def test_a_node_restarts_beside_a_file_that_it_was_ignoring(self):
        (node,) = self.launch(1, epoch_seconds=3)
        (node.folder / "directory.csv").write_text(f"id,key,address,network_size\n{node.directory_rows[0]},7\n")
        need(lambda: node.get("/v1/epochs/latest/verdict.json")["directory_size"] == 7, "a verdict with the size")
        with (node.folder / "directory.csv").open("a") as file:
            file.write(f"stranger,{'ab' * 32},,\n")
        need(lambda: "last good directory" in node.log.read_text(), "the warning")
        node.stop(signal.SIGKILL)
        node.start()
        promise(
            until(lambda: node.status().get("caught_up") or not node.is_running()) and node.is_running(), "it is down"
        )
        promise(until(lambda: "address is empty" in node.tool("status").stderr), "status does not name the row")
        epoch = node.epoch()
        promise(until(lambda: node.latest() > epoch + 1), "the log stalls")
        promise(node.get("/v1/epochs/latest/verdict.json")["directory_size"] == 7, "it lost the last good copy")

    def test_a_change_is_read_once_descriptors_are_to_be_had_again(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3600, first_close_in=3600)
        node.start("--new")
        need(lambda: node.status().get("caught_up"), "the start")
        soft, hard = resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (3, hard))
        with (node.folder / "directory.csv").open("a") as file:
            file.write(f"stranger,{'ab' * 32},10.9.9.9\n")
        need(lambda: "Too many open files" in node.log.read_text(), "the failed read")
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (soft, hard))
        promise(until(lambda: "now lists 2 relays" in node.log.read_text(), 30), "the change was lost")

    def test_a_ban_that_no_id_could_match_is_refused(self):
        node = self.machine()
        self.publish_directory()
        (self.folder / "bans.csv").write_text("id\n\x1b[32mn1r0\x1b[0m\n")
        files = ["--directory", node.folder / "directory.csv", "--exclude", self.folder / "bans.csv"]
        self.assertIn("would ban nobody", attempt(PROGRAM, "directory", "--network", "trial", *files).stderr)

    def test_a_read_that_hangs_stops_neither_the_log_nor_sigterm(self):
        (node,) = self.launch(1, epoch_seconds=3)
        os.mkfifo(node.folder / "hung")
        (node.folder / "hung").rename(node.folder / "directory.csv")
        epoch = node.epoch()
        promise(until(lambda: node.epoch() > epoch + 3, 60), "the node froze")
        promise(until(lambda: "does not return" in node.tool("status").stderr, 60), "status does not say so")
        self.assertRegex(node.tool("doctor").stdout, "FAIL +directory: .*does not return")
        node.process.terminate()
        promise(until(lambda: not node.is_running(), 60) and node.process.returncode == 0, "it did not stop")

        node.start()
        promise(until(lambda: node.epoch() > epoch + 6, 90), "it did not start on its last good copy")


if __name__ == "__main__":
    unittest.main()
