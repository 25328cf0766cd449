"""A flood of joins, as when Tor grew by a third in one hour.

With FULL_SIZE set it has Tor's numbers, and needs 24 cores.
"""

import os
import unittest

from known_bugs import promise
from network import NetworkTest, need

# Relays by machine. Two changes a block are to the small network as the default of 128 is to 9,000 relays.
SMALL = [32] * 4, [43], ["--seats", 16, "--most-changes", 2], {"epoch_seconds": 8, "first_close_in": 5}
FULL = [450] * 19 + [449], [604] * 5, [], {"epoch_seconds": 75, "first_close_in": 60}
FOUNDING, JOINING, OPTIONS, TIMES = FULL if "FULL_SIZE" in os.environ else SMALL
FOUNDERS, NEWCOMERS = sum(FOUNDING) + 1, sum(JOINING)


class JoinsTest(NetworkTest):
    def test_a_flood_clears_in_a_few_epochs_holds_up_no_new_address_and_gets_no_seat(self):
        watcher, *_ = founders = [self.machine(relays) for relays in FOUNDING]
        mover = self.machine(1)
        flood = [self.machine(relays, founder=False) for relays in JOINING]
        self.make_genesis(*OPTIONS, "--term-epochs", 2, **TIMES)
        for node in (*founders, mover):
            node.start("--new")
        need(lambda: watcher.epoch() >= 1, "the first epoch")
        for node in flood:
            node.start("--new")

        def epoch_when(holds, what):
            return need(lambda: holds(status := watcher.status()) and status, what, 30 * TIMES["epoch_seconds"])[
                "epoch"
            ]

        begun = epoch_when(lambda status: status["roster_size"] > FOUNDERS, "the first joins")
        mover.stop()
        old, new = mover.addresses[0], f"10.0.{mover.number}.2"
        mover.add_address(new)
        mover.edit(old, new)
        mover.directory_rows = [row.replace(old, new) for row in mover.directory_rows]
        self.publish_directory()
        mover.start()

        cleared = epoch_when(lambda status: status["roster_size"] == FOUNDERS + NEWCOMERS, "the last joins")
        promise(cleared - begun < 7, f"the flood took {cleared - begun + 1} blocks")
        assert cleared > begun + 2, "the flood was over too soon to be in anybody's way"
        verdict = watcher.request(f"/v1/epochs/{begun + 2}/verdict.json")[1].decode()
        promise(new in verdict, "the new address waited behind the newcomers")
        need(lambda: all(node.epoch() >= cleared for node in flood), "the flood's nodes")
        promise(all(node.status()["seats"] == [] for node in flood), "a newcomer has a seat")
        for epoch in range(begun - 1, cleared):
            promise(watcher.get(f"/v1/epochs/{epoch}")["state"] == "complete", f"epoch {epoch} has no verdict")
        print(f"{NEWCOMERS} relays joined {FOUNDERS} in {cleared - begun + 1} blocks")


if __name__ == "__main__":
    unittest.main()
