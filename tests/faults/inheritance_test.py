import unittest

import relaunch_test
from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, until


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


if __name__ == "__main__":
    unittest.main()
