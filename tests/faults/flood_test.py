"""Many joins at once, on real nodes."""

import unittest

from known_bugs import promise
from network import NetworkTest, need, until


class FloodTest(NetworkTest):
    def test_a_third_more_relays_join_in_a_few_epochs(self):
        """Tor once grew by that much in an hour. At the two changes a block of this genesis, it would take 27."""
        for _ in range(4):
            self.machine(40)
        founders = self.launch(0, "--most-changes", 2, "--seats", 16, epoch_seconds=4)
        joiners = self.machine(54, founder=False)
        self.publish_directory()
        joiners.start("--new")
        need(lambda: joiners.status().get("enrolled_relays"), "the first joins")
        began = founders[0].epoch()
        promise(until(lambda: joiners.status().get("enrolled_relays") == 54, 120), "the joins did not clear")
        promise(founders[0].epoch() - began <= 6, "the quota did not grow with the roster")


if __name__ == "__main__":
    unittest.main()
