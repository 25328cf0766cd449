import datetime
import re
import shutil
import unittest

from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, run


class OldGenesisTest(NetworkTest):
    def test_a_new_node_needs_a_checkpoint_after_thirty_days(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3600, first_close_in=-31 * 86400)
        (node.folder / "genesis.bin").write_bytes(self.genesis.read_bytes())
        for origin in ("--new", "--recover"):
            refused = node.tool("node", origin, "--prepare-only")
            promise(refused.returncode != 0 and "`checkpoint`" in refused.stderr, f"{origin} trusts an old genesis")

        node.set("checkpoint", f"720:{'ab' * 32}")
        self.assertEqual(node.tool("node", "--prepare-only").returncode, 0)

    def test_a_checkpoint_that_was_left_in_the_settings_expires(self):
        node = self.machine()
        self.make_genesis(epoch_seconds=3600, first_close_in=-100 * 86400)
        (node.folder / "genesis.bin").write_bytes(self.genesis.read_bytes())
        node.set("checkpoint", f"720:{'ab' * 32}")
        refused = node.tool("node", "--recover", "--prepare-only")
        promise(refused.returncode != 0 and "is as old" in refused.stderr, "it trusts a committee of 70 days ago")
        self.assertRegex(node.tool("doctor").stdout, "FAIL +node: .*`checkpoint`")

        node.config.write_text(node.config.read_text().replace("ab" * 32, f"{'ab' * 32} {datetime.date.today()}"))
        self.assertEqual(node.tool("node", "--prepare-only").returncode, 0)

    def test_recompute_holds_a_log_that_leaked_keys_have_signed_against_a_checkpoint(self):
        def recompute(*source):
            options = ["--genesis", self.genesis, "--format", "summary", "--epoch", 1]
            return attempt(PROGRAM, "recompute", *options, *source)

        def exported(name):
            run(
                PROGRAM,
                "export",
                "--genesis",
                self.genesis,
                "--node",
                node.url,
                "--epoch",
                1,
                "--out",
                self.folder / name,
            )
            return self.folder / name

        (node,) = self.launch(1, "--term-epochs", 2, epoch_seconds=3)
        forged = exported("forged")
        node.stop()
        shutil.rmtree(node.data)
        node.log.unlink()
        node.start("--new")
        logged = need(lambda: re.search(r'checkpoint = "(4:.*)"', node.log.read_text()), "a checkpoint")
        checkpoint = ["--checkpoint", logged[1]]

        self.assertEqual(recompute("--file", forged).returncode, 0)
        done = recompute("--file", forged, *checkpoint, "--via", node.url)
        promise(done.returncode == 1 and "another block" in done.stderr and not done.stdout, done.stderr)
        for source in (["--file", exported("true"), "--via", node.url], ["--node", node.url], ["--data", node.data]):
            done = recompute(*source, *checkpoint)
            promise(done.returncode == 0, done.stderr)
        done = recompute("--data", node.data, "--checkpoint", f"4:{'ab' * 32}")
        promise(done.returncode == 1 and "another committee" in done.stderr, done.stderr)


if __name__ == "__main__":
    unittest.main()
