import datetime
import unittest

from known_bugs import promise
from network import NetworkTest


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


if __name__ == "__main__":
    unittest.main()
