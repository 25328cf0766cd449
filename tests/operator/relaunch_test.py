"""docs/relaunch.md, followed with real processes."""

import shutil
import time
import unittest

from operators import SEED, OperatorTest, failure, run


class Relaunch(OperatorTest):
    def test_half_of_the_committee_is_lost(self) -> None:
        ada, ben, cy, dee = self.found("ada", "ben", "cy", "dee")
        for founder in self.operators:
            founder.start("--new")
        ada.wait_for("/v1/status", lambda status: status["last_complete"] and status["stage"] == "open")
        cy.stop(9)
        dee.stop(9)
        stalled = ada.wait_for("/v1/status", lambda status: status["stage"] == "closed")["epoch"]
        last_block = ada.json(f"/v1/epochs/{stalled - 1}")["block"]

        survivors = self.folder / "survivors.csv"
        survivors.write_text(f"id,key,address\n{ada.directory_row}\n{ben.directory_row}\n")
        relaunch = ["relaunch", "--genesis", self.genesis, "--directory", survivors, "--data", ada.data]
        self.assertIn("another node is using", failure(*relaunch, ben.data))
        ada.stop()
        ben.stop()
        self.assertIn("it takes 2", failure(*relaunch))
        self.assertIn(last_block, run(*relaunch, ben.data).decode())

        successor = self.folder / "successor.bin"
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        run(*relaunch, ben.data, "--seed", SEED, "--first-close", now, "--out", successor)
        self.assertIn(bytes.fromhex(last_block), successor.read_bytes())
        for survivor in (ada, ben):
            shutil.copy(successor, survivor.folder / "genesis.bin")
            self.assertIn("network", failure("node", "--config", survivor.config))
            survivor.data.rename(survivor.folder / "old-data")
            survivor.start("--new")
        verdict = ben.wait_for("/v1/epochs/latest/verdict.json", lambda verdict: verdict["relays"])
        self.assertEqual([relay["id"] for relay in verdict["relays"]], ["ada", "ben"])
        run("recompute", "--genesis", self.genesis, "--data", ada.folder / "old-data")


if __name__ == "__main__":
    unittest.main()
