"""The recipes of docs/operating.md, finished from what `status` shows, and lost disks."""

import shutil
import unittest

from known_bugs import promise
from network import Machine, NetworkTest, need, until


def relay_tables(machine: Machine) -> str:
    tables = "\n[[relay]]" + machine.config.read_text().split("[[relay]]", 1)[1]
    return tables.replace('"keys/', f'"{machine.folder}/keys/')


def recover_with_an_empty_folder(machine: Machine) -> None:
    machine.stop()
    shutil.rmtree(machine.data)
    machine.start("--recover")


class RecipesTest(NetworkTest):
    def take_in(self, old: Machine, taker: Machine) -> None:
        old.stop()
        here, there = taker.addresses[0], old.addresses[0]
        taker.config.write_text(taker.config.read_text() + relay_tables(old).replace(there, here))
        old.directory_rows = [row.replace(there, here) for row in old.directory_rows]
        self.publish_directory()

    def goes_on(self, nodes: list[Machine], epochs: int) -> bool:
        wanted = max(node.epoch() for node in nodes) + epochs
        return bool(until(lambda: all(node.epoch() >= wanted for node in nodes), 60))

    def test_a_node_that_was_down_takes_in_seats_and_forks_nothing(self):
        first, second, lagging, taker = founders = [self.machine() for _ in range(4)]
        old = self.machine(4, founder=False)
        self.make_genesis("--seats", 8, "--term-epochs", 4)
        self.start_on_version_4()  # Under version 5, joiners wait 72 epochs for a seat.
        for node in founders:
            node.start("--new")
        need(lambda: all(node.epoch() >= 1 for node in founders), "epoch 1")
        taker.stop()
        old.start("--new")
        need(lambda: len(old.status().get("seats", [])) == 4, "seats for the joiners")
        epoch = old.epoch()
        need(lambda: lagging.epoch() >= epoch, "the new term")
        lagging.move_to_side(1)
        epoch = lagging.epoch()
        path = f"/v1/epochs/{epoch}"
        need(lambda: first.get(path).get("final") and second.get(path).get("final"), "the seal")
        self.take_in(old, taker)
        taker.move_to_side(1)
        taker.start()
        # With the seats that moved, this side has a quorum.
        until(lambda: lagging.get(path).get("final"), 25)
        for node in lagging, taker:
            node.move_to_side(0)
        promise(until(lambda: lagging.get(path).get("final")), "the log did not heal")
        promise(lagging.get(path)["block"] == first.get(path)["block"], "the epoch forked")
        # Half of the seats lack their tickets, which only the old folder has.
        promise(until(lambda: "paused until" in first.status().get("waits_because", "")), "the pause is not named")
        old.start()
        promise(self.goes_on(founders, 2), "the log did not go on")

    def test_a_joiner_that_leaves_in_a_terms_last_epoch_leaves_no_dead_seat(self):
        founders = [self.machine() for _ in range(4)]
        leaver = self.machine(3, founder=False)
        self.make_genesis("--seats", 8, "--term-epochs", 4, epoch_seconds=5)
        for node in self.machines:
            node.start("--new")
        need(lambda: leaver.status().get("enrolled_relays") == 3 and leaver.epoch() % 4 == 3, "a term's last epoch")
        leaver.stop()
        leaver.edit("leaving = false", "leaving = true")
        leaver.start()
        is_safe = until(lambda: "3 left, and safe to remove" in leaver.tool("status").stdout)
        promise(is_safe, "status never said that the relays may go")
        leaver.stop()
        promise(self.goes_on(founders, 2), "the log stopped without the leaver")

    def test_the_log_pauses_and_says_so_where_colluders_could_fork_it(self):
        nodes = [self.machine(relays) for relays in (4, 2, 1)]
        self.make_genesis("--seats", 7)
        for node in nodes:
            node.start("--new")
        need(lambda: all(node.epoch() >= 1 for node in nodes), "epoch 1")
        recover_with_an_empty_folder(nodes[0])
        said = until(lambda: all("paused until a restart" in node.tool("status").stdout for node in nodes), 60)
        promise(said, "status did not name the pause")
        paused = max(node.epoch() for node in nodes)
        promise(not until(lambda: max(node.epoch() for node in nodes) > paused, 12), "seats in quarantine sealed")


if __name__ == "__main__":
    unittest.main()
