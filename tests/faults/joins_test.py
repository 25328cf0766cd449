"""A flood of joins, as when Tor grew by a third in one hour."""

import unittest

from known_bugs import promise
from network import NetworkTest, need

FOUNDERS, NEWCOMERS = 129, 43


class JoinsTest(NetworkTest):
    def test_a_flood_clears_in_a_few_epochs_holds_up_no_new_address_and_gets_no_seat(self):
        watcher, *_ = founders = [self.machine(FOUNDERS // 4) for _ in range(4)]
        mover = self.machine(1)
        flood = self.machine(NEWCOMERS, founder=False)
        # Two changes a block are to these relays as the default of 128 is to 9,000.
        self.make_genesis("--seats", 16, "--term-epochs", 2, "--most-changes", 2, epoch_seconds=8, first_close_in=5)
        for node in (*founders, mover):
            node.start("--new")
        need(lambda: watcher.epoch() >= 1, "the first epoch")
        flood.start("--new")

        def epoch_when(holds, what):
            return need(lambda: holds(status := watcher.status()) and status, what, 240)["epoch"]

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
        need(lambda: flood.epoch() >= cleared, "the flood's node")
        promise(flood.status()["seats"] == [], "a newcomer has a seat")


if __name__ == "__main__":
    unittest.main()
