"""`restart` finds the survivors that the stalled roster does not lead to, and its count is never the last word."""

import re
import signal
import unittest

from known_bugs import promise
from network import ROOT, need, run, until
from restart_test import RestartableNetwork


class SurveyTest(RestartableNetwork):
    def test_a_node_that_has_moved_counts_and_the_guide_then_lists_the_dead(self):
        *survivors, one, other = self.found([1] * 5, epoch_seconds=3)
        mover = survivors[0]
        for node in (mover, one, other):
            node.stop(signal.SIGKILL)
        self.await_stall(survivors[1:])
        mover.add_address("10.0.1.2")
        mover.edit("10.0.1.1", "10.0.1.2")
        mover.directory_rows = [row.replace("10.0.1.1", "10.0.1.2") for row in mover.directory_rows]
        self.publish_directory()
        self.publish_editions()
        mover.start()
        self.await_stall(survivors)
        promise(until(lambda: "restart answered 404" in mover.tool("status").stdout), "it does not say what it found")
        self.restart(*self.published_by(0))
        self.await_verdict_after_restart([*survivors, self.own])

        (printed,) = re.findall(r"curl .*dead\.csv", (ROOT / "docs/restart.md").read_text())
        with self.own.inside():
            for _ in range(2):
                run("sh", "-c", f"{printed} || true", cwd=self.folder)
        dead, bans = self.folder / "dead.csv", self.folder / "bans.csv"
        promise([row.split(",")[0] for row in dead.read_text().splitlines()].count("id") == 1, dead.read_text())
        bans.write_text("id,why\nn2r0,tampers\n")
        self.publish_editions("--exclude", bans, "--exclude", dead)
        listed = re.findall(r"(?m)^(n\d)r0,", (self.site / f"{self.keys[0].stem}.csv").read_text())
        promise("n3" in listed and not {"n2", "n4", "n5"} & set(listed), str(listed))

    def test_a_relay_that_has_just_left_is_asked_and_endorses_by_itself(self):
        nodes = self.found([1] * 10, "--seats", 4, "--term-epochs", 100, epoch_seconds=6)
        dead = [node for node in nodes if node.status()["seats"]]
        leaver = next(node for node in nodes if node not in dead)
        leaver.stop()
        leaver.edit("leaving = false", "leaving = true")
        leaver.start()
        need(lambda: leaver.status().get("roster_size") == 9, "the departure")
        for node in dead[:2]:
            node.stop(signal.SIGKILL)
        survivors = [node for node in nodes if node not in dead[:2]]
        self.await_stall(survivors)
        said = self.own.tool("restart", "--out", self.folder / "restart.txt").stderr
        promise("asking 10 addresses" in said, said)
        for node in survivors:  # So that it takes no restart from them.
            node.move_to_side(0 if node is leaver else 1)
        self.restart(self.folder / "restart.txt", *self.published_by(0), "--force")
        promise(until(lambda: leaver.status()["restart"]["endorsed"]), "it does not look for the record")

    def test_a_node_with_more_addresses_than_it_takes_links_is_heard_on_all(self):
        large, own = self.machine(120, [f"10.1.0.{host}" for host in range(1, 121)]), self.machine(0)
        large.add_address("10.0.1.1")
        with own.inside():  # Through one gateway, so that no table of neighbours fills up.
            run("ip", "route", "add", "10.1.0.0/24", "via", "10.0.1.1")
        self.make_genesis("--seats", 4, epoch_seconds=3600)
        for node in self.machines:
            node.start("--new")
        need(lambda: all(node.epoch() == 1 for node in self.machines), "an epoch that lasts")
        said = own.tool("restart", "--force", "--out", self.folder / "restart.txt").stderr
        promise("100% of the relays can endorse" in said, said)


if __name__ == "__main__":
    unittest.main()
