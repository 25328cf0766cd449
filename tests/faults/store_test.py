import signal
import unittest

from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, run, until


class StoreTest(NetworkTest):
    def test_damage_in_the_write_ahead_log_stops_the_node_and_a_crash_does_not(self):
        nodes = [self.machine() for _ in range(4)]
        self.make_genesis(first_close_in=10)
        crashed, damaged = nodes[:2]
        # With half of the seats, these sign their lists and seal nothing. So their logs are never emptied.
        for node in (crashed, damaged):
            node.start("--new")
        need(lambda: all(node.status().get("stage") == "closed" for node in (crashed, damaged)), "the close")
        for node in (crashed, damaged):
            node.stop(signal.SIGKILL)
        with (damaged.data / "log.sqlite-wal").open("r+b") as log:
            log.seek(1000)
            log.write(b"a bad sector")

        crashed.start()
        damaged.start()
        need(lambda: not damaged.is_running() or damaged.epoch() >= 0, "the node to start or stop")
        promise(not damaged.is_running(), "the node runs on a store that has lost commits")
        promise("commits that it synced" in damaged.log.read_text(), "the node does not say why it stops")

        damaged.start("--recover")
        for node in nodes[2:]:
            node.start("--new")
        promise(
            until(lambda: all(node.epoch() > 0 and node.status().get("voting") for node in nodes)),
            "the nodes do not vote again",
        )
        promise("abstain" not in crashed.log.read_text(), "a plain crash began a quarantine")

    def test_a_copy_is_read_where_nothing_can_be_written(self):
        (node,) = self.launch(1, epoch_seconds=3)
        sealed = node.latest()
        node.stop(signal.SIGKILL)
        (node.data / "log.sqlite-shm").unlink()
        run("mount", "--bind", "-o", "ro", node.data, node.data)
        self.addCleanup(run, "umount", node.data)
        done = attempt(PROGRAM, "recompute", "--genesis", self.genesis, "--data", node.data, "--epoch", sealed)
        promise(done.returncode == 0, done.stderr)


if __name__ == "__main__":
    unittest.main()
