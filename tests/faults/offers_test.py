"""An operator is told what clients really do with its relay."""

import json
import unittest

from network import PROGRAM, NetworkTest, need, run


class OffersTest(NetworkTest):
    def test_a_verified_relay_that_clients_pass_over_is_told_so(self):
        """Karlsruhe and Mainz are far enough apart to place each other. Between them, it has only neighbours."""
        offered, *_ = [self.machine(claim=claim) for claim in ["DE,49.0,8.4"] * 3 + ["DE,50.0,8.4"] * 2]
        passed_over = self.machine(claim="DE,49.5,8.4")
        self.launch(0, "--valid-epochs", 100, epoch_seconds=3)
        need(lambda: offered.is_verified() and passed_over.is_verified(), "both to be verified")
        fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", offered.url, "--format", "ids"]
        listed = run(*fetch, "--country", "DE").split()
        self.assertEqual(listed, [f"n{number}r0" for number in range(1, 6)])

        for node, is_offered in ((offered, True), (passed_over, False)):
            explained = json.loads(node.tool("explain", f"{node.name}r0", "--json").stdout)
            self.assertEqual(explained["advice"] == ["Nothing needs doing."], is_offered, explained["advice"])
            self.assertEqual(explained["offered"], is_offered)
            self.assertIn("offers it" if is_offered else "does not offer it", explained["summary"][1])
            for command in ("status", "doctor"):
                done = node.tool(command)
                self.assertEqual((done.returncode, "not offered" in done.stdout), (0, not is_offered), done.stdout)
            self.assertIn(f'offered{{relay="{node.name}r0"}} {is_offered:d}', node.request("/metrics")[1].decode())
            self.assertIn(f",1,1,{is_offered:d},", node.tool("status", "--format", "csv").stdout)
        overview = offered.get("/v1/epochs/latest/overview")["relays"]
        self.assertEqual([row[0] for row in overview if row[9]], listed)


if __name__ == "__main__":
    unittest.main()
