import contextlib
import shutil
import sqlite3
import unittest

import relaunch_test
from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, run, until

SEALS = 7  # The table's number.


class InheritanceTest(NetworkTest):
    relaunch = relaunch_test.RelaunchTest.relaunch
    move_over = relaunch_test.RelaunchTest.move_over

    def test_an_archive_hands_on_old_blocks_after_a_relaunch_that_never_started(self):
        archive = self.machine(relays=0)
        archive.set("archive", True)
        nodes = self.launch(4, epoch_seconds=3)
        need(lambda: min(node.epoch() for node in nodes) > 2, "some epochs")
        first = self.move_over(nodes, "first")
        heirs = (
            node
            for node in nodes
            if node.tool("inherit", "--genesis", first, "--data", node.folder / "first").returncode == 0
        )
        heir = next(heirs)
        second = self.move_over(nodes, "second")
        done = archive.tool("inherit", "--genesis", second, "--data", heir.folder / "second")
        promise(done.returncode == 0, done.stderr)
        for node in nodes:
            node.start()
        check = [
            PROGRAM,
            "recompute",
            "--genesis",
            first,
            "--data",
            nodes[-1].data,
            "--epoch",
            1,
            "--format",
            "summary",
        ]
        promise(until(lambda: attempt(*check).returncode == 0), "the epoch is not copied")
        promise(nodes[-1].request(f"/v1/epochs/{2**26 + 1}/seal")[0] == 404, "it is served as one of this network")

    def test_a_folder_that_went_on_after_the_relaunchs_folders_had_stopped_is_not_given_up(self):
        (node,) = nodes = self.launch(1, epoch_seconds=3)
        need(lambda: node.epoch() > 1, "some epochs")
        node.stop()
        run("cp", "-a", node.data, node.folder / "backup")
        node.start()
        epoch = need(lambda: max(node.epoch(), 0), "an answer")
        need(lambda: node.epoch() > epoch + 1, "epochs that the backup lacks")
        node.stop()
        node.data.rename(node.folder / "later")
        (node.folder / "backup").rename(node.data)
        genesis = self.move_over(nodes, "backup")
        for folder, is_ahead in (("backup", False), ("later", True)):
            done = node.tool("inherit", "--genesis", genesis, "--data", node.folder / folder)
            promise((done.returncode != 0) == is_ahead == ("Keep the folder" in done.stderr), done.stderr)

    def test_a_damaged_handover_costs_one_epoch_of_a_folder_from_two_relaunches_ago(self):
        (node,) = nodes = self.launch(1, "--term-epochs", 2, epoch_seconds=3)
        need(lambda: node.epoch() > 4, "two handovers")
        first = self.move_over(nodes, "first")
        node.start()
        need(lambda: node.epoch() > 0, "a block of the second network")
        second = self.move_over(nodes, "second")
        with contextlib.closing(sqlite3.connect(node.folder / "first/log.sqlite")) as store, store:
            damage = store.execute("UPDATE entries SET value = zeroblob(64) WHERE kind = ? AND epoch = 1", [SEALS])
            assert damage.rowcount == 1
        for genesis in second, first:
            done = node.tool("inherit", "--genesis", genesis, "--data", node.folder / genesis.stem)
            promise(done.returncode == 0 and "--recover" not in done.stderr, done.stderr)
        promise("epoch 1 of" in done.stderr, "the damage is not named")
        promise(int(done.stdout.split()[1]) >= 4, done.stdout)

    def test_a_moved_store_inherits_and_can_still_be_vouched_for(self):
        (node,) = nodes = self.launch(1, epoch_seconds=3)
        need(lambda: node.epoch() > 1, "some epochs")
        inherit = ["inherit", "--genesis", self.move_over(nodes, "old"), "--data", node.folder / "old"]
        shutil.copytree(node.data, node.folder / "elsewhere")
        node.set("data", "elsewhere")
        promise("--never-restored" in node.tool(*inherit).stderr, "the doubt is not named")
        promise(node.tool("node", "--never-restored", "--prepare-only").returncode == 0, "the move is refused")
        promise(node.tool(*inherit).returncode == 0, "the moved store is refused")
        node.start()
        promise(until(lambda: node.status().get("voting")), "its only seat stays in quarantine")


if __name__ == "__main__":
    unittest.main()
