"""Recovery and the restart at the default settings. Idle time is skipped by starting the nodes with a later clock."""

import os
import re
import shutil
import struct
import time
import unittest

from known_bugs import promise
from network import PROGRAM, NetworkTest, need, until

TIME_TO_HEAL_S = 120


class HourlyTest(NetworkTest):
    def setUp(self):
        """Ten nodes, each with a seat, are in epoch 1."""
        super().setUp()
        self.nodes = [self.machine() for _ in range(10)]
        self.make_genesis(epoch_seconds=3600)
        self.shift = self.folder / "shift"
        self.shift.write_bytes(struct.pack("q", 0))
        os.environ |= {
            "LD_PRELOAD": str(PROGRAM.parent / "libdriftway_clock_shift.so"),
            "CLOCK_SHIFT_FILE": str(self.shift),
        }
        for node in self.nodes:
            node.start("--new")
        self.await_epoch(self.nodes, 1)

    def await_epoch(self, nodes, epoch):
        reached = until(lambda: all(node.epoch() == epoch for node in nodes), TIME_TO_HEAL_S)
        promise(reached, f"the nodes are in epochs {[node.epoch() for node in nodes]}, and not in {epoch}")
        promise(len({node.get(f"/v1/epochs/{epoch - 1}")["block"] for node in nodes}) == 1, "the log forked")

    def stop_until_after_the_close(self, seconds):
        close = self.nodes[0].status()["closes_at_ms"] / 1000
        for node in self.nodes:
            node.stop()
        self.shift.write_bytes(struct.pack("q", round((close + seconds - time.time()) * 1e9)))

    def test_the_operators_word_ends_a_stall_for_good(self):
        self.stop_until_after_the_close(30)
        lost = self.nodes[:5]
        for node in lost:
            shutil.rmtree(node.data)
        for node in self.nodes:
            node.start(*["--recover"] * (node in lost))
        for node in lost:
            advice = need(lambda node=node: re.search(r"`(--lost\S+) (1)`", node.tool("status").stdout), "the advice")
            node.stop()
            node.start(*advice.groups())
        self.await_epoch(self.nodes, 2)

        self.stop_until_after_the_close(1)
        for node in self.nodes:
            node.start()
        self.await_epoch(self.nodes, 3)

    def test_a_restart_goes_to_the_next_day_and_the_dead_follow_on_their_return(self):
        self.stop_until_after_the_close(600)
        survivors, dead = self.nodes[:6], self.nodes[6:]
        for node in survivors:
            node.start()
        need(lambda: all(node.status().get("restart", {}).get("pledged_percent") == 60 for node in survivors), "60%")
        record = self.folder / "restart.txt"
        for node, words in [(survivors[0], ["--out", record]), *((node, [record]) for node in survivors)]:
            done = node.tool("restart", *words, "--force")  # A node counts the ten minutes by its steady clock.
            promise(done.returncode == 0, done.stderr)
        self.await_epoch(survivors, 25)
        for node in dead:
            node.start()
        self.await_epoch(self.nodes, 25)


if __name__ == "__main__":
    unittest.main()
