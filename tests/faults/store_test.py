import re
import shutil
import signal
import struct
import unittest

from known_bugs import promise
from network import PROGRAM, PROGRAMS, NetworkTest, attempt, need, run, until


def flip_a_bit_in(node, part):
    """Of a stopped node's store. A second copy, if any, is on a free page."""
    with (node.data / "log.sqlite").open("r+b") as store:
        places = [found.start() for found in re.finditer(re.escape(part), store.read())]
        assert places, "the store has no such bytes"
        for place in places:
            store.seek(place)
            store.write(bytes([part[0] ^ 1]))


class StoreTest(NetworkTest):
    def test_a_rotten_handover_is_a_trouble_until_a_peer_has_mended_it(self):
        node, *others = self.launch(4, "--term-epochs", 2, epoch_seconds=3)
        need(lambda: node.latest() >= 4, "an old term")
        status, seal = node.request("/v1/epochs/1/seal")
        self.assertEqual(status, 200)
        node.stop()
        flip_a_bit_in(node, seal[-40:-8])
        node.move_to_side(1)
        node.start()
        promise(
            until(lambda: "is damaged" in str(node.status().get("troubles")), 30), "it waits for a client to meet it"
        )
        self.assertEqual(node.request("/v1/handovers?from=0")[0], 500)
        done = node.tool("status")
        promise(done.returncode == 1 and "is damaged" in done.stderr and "--recover" in done.stderr, done.stderr)

        node.move_to_side(0)
        promise(until(lambda: node.tool("status").returncode == 0), "the trouble stays")
        fetch = attempt(PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", node.url)
        promise(fetch.returncode == 0, fetch.stderr)
        self.assertEqual(node.request("/v1/epochs/1/statement"), others[0].request("/v1/epochs/1/statement"))
        self.assertRegex(node.tool("doctor").stdout, r"(?m)^(ok|warn) +store")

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

    def test_a_restored_backup_does_not_vote_and_everybody_can_move_at_once(self):
        restored, *others = nodes = self.launch(4, epoch_seconds=3)
        restored.stop()
        run("cp", "-a", restored.data, self.folder / "backup")
        restored.start()
        epoch = others[0].epoch()
        need(lambda: restored.epoch() > epoch + 1, "votes that the backup lacks")
        for node in nodes:
            node.stop(signal.SIGKILL)
        run("cp", "-a", "-T", self.folder / "backup", restored.data)
        for node in others:
            shutil.copytree(node.data, node.folder / "elsewhere")
            node.set("data", "elsewhere")

        for node in nodes:
            promise("--never-restored" in node.tool("doctor").stdout, "doctor does not name the doubt")
        restored.start()
        for node in others:
            promise(node.tool("node", "--moved", "--prepare-only").returncode == 0, "the move is refused")
        promise(until(lambda: restored.status().get("abstains_because")), "the backup does not start")
        promise("lost votes" in restored.status()["abstains_because"], "the backup may vote")
        promise("restored backup" in restored.log.read_text(), "the node does not say why it abstains")
        for node in others:
            node.start()
        epoch = need(lambda: max(others[0].epoch(), 0), "an answer")
        voting = until(lambda: all(node.epoch() > epoch and node.status().get("voting") for node in nodes))
        promise(voting, "the nodes do not vote again")
        promise(not any("abstain" in node.log.read_text() for node in others), "a move began a quarantine")

    def test_new_inodes_everywhere_pause_the_log_until_the_operators_vouch_for_their_folders(self):
        nodes = self.launch(4, epoch_seconds=3)
        for node in nodes:
            node.stop(signal.SIGKILL)
        for node in nodes:
            shutil.copytree(node.data, node.folder / "remounted")
            node.set("data", "remounted")
            node.start()
        advice = until(lambda: all("--never-restored" in node.status().get("waits_because", "") for node in nodes))
        promise(advice, "the nodes do not start, or do not say what the log waits for")
        paused = nodes[0].epoch()
        for node in nodes[1:]:
            node.stop()
            node.start("--never-restored")
        voting = until(lambda: all(node.epoch() > paused and node.status().get("voting") for node in nodes))
        promise(voting, "the nodes do not vote again")

    def test_status_names_a_disk_that_hangs(self):
        (node,) = self.launch(1, epoch_seconds=3)
        node.stop()
        wait = self.folder / "wait"
        wait.write_bytes(struct.pack("qq", 0, 0))
        node.start(LD_PRELOAD=str(PROGRAMS / "libdriftway_slow_sync.so"), SLOW_SYNC_FILE=str(wait))
        need(lambda: node.status().get("voting"), "the node to vote")
        with wait.open("r+b") as file:
            file.write(struct.pack("q", 10**9))
        until(lambda: any("disk" in trouble for trouble in node.status().get("troubles", [])), 60)
        done = node.tool("status")
        promise(done.returncode == 1 and "its disk hangs" in done.stderr, done.stdout + done.stderr)
        promise("not voting" in done.stdout, done.stdout)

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
