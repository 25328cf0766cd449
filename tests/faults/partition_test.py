import unittest

from known_bugs import promise
from network import NetworkTest, need, until


class PartitionTest(NetworkTest):
    def test_an_even_split_seals_nothing_and_heals_to_one_log(self):
        nodes = self.launch(4)
        for node in nodes[2:]:
            node.move_to_side(1)
        need(lambda: all(node.status()["stage"] == "closed" for node in nodes), "the close")
        stalled = max(node.epoch() for node in nodes)
        promise(not until(lambda: max(node.epoch() for node in nodes) > stalled, 15), "half of the seats sealed")

        for node in nodes[2:]:
            node.move_to_side(0)
        promise(until(lambda: all(node.epoch() > stalled for node in nodes)), "the log did not go on")
        promise(len({node.get(f"/v1/epochs/{stalled}")["block"] for node in nodes}) == 1, "the epoch forked")


if __name__ == "__main__":
    unittest.main()
