"""A restart whose base is the last epoch of a version. After version 4's, no sealed state names its electorate."""

import os
import signal
import unittest
from pathlib import Path

from known_bugs import promise
from network import PROGRAM, ROOT, attempt, need, run
from restart_test import RestartableNetwork, restart_of


class RestartAtSwitchTest(RestartableNetwork):
    first_program = PROGRAM

    def make_genesis(self, *options, **timing):
        super().make_genesis(*options, **timing)
        self.genesis.write_bytes(bytes([self.first_rules + 1]) + self.genesis.read_bytes()[1:])
        self.machines[0].program = self.first_program

    def test_both_clients_follow_it(self):
        self.check_clients_follow_a_restart_after(4)

    def test_both_clients_follow_one_after_version_5(self):
        self.check_clients_follow_a_restart_after(5)

    @unittest.skipUnless("RELEASED_PROGRAMS" in os.environ, "it needs the last release")
    def test_a_node_that_has_halted_at_the_switch_is_not_counted(self):
        self.first_rules, self.first_program = 5, Path(os.environ["RELEASED_PROGRAMS"]) / "driftway-audit"
        halted, *survivors, one, other = self.found([1] * 5, "--term-epochs", 3, "--upgrade-notice-epochs", 2)
        need(lambda: all(node.status()["rules"] == 6 for node in (halted, one)), "the switch")
        for node in (one, other):
            node.stop(signal.SIGKILL)
        self.await_stall(survivors)
        said = self.own.tool("restart", *self.published_by(0)).stderr
        promise("only 40% of the relays" in said, said)

    def check_clients_follow_a_restart_after(self, first_rules):
        self.first_rules = first_rules
        *survivors, one, other = self.found([1] * 5, "--term-epochs", 3, "--upgrade-notice-epochs", 2)
        checkpoint = self.folder / "checkpoint.bin"
        run(PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", one.url, "--out", checkpoint)
        starts = need(lambda: (status := one.status())["rules"] == first_rules + 1 and status["epoch"], "the switch")
        for node in (one, other):
            node.stop(signal.SIGKILL)
        self.await_stall(survivors)
        self.restart(*self.published_by(0))
        first = self.await_verdict_after_restart(survivors)
        self.assertEqual(restart_of(survivors[0])["last"]["base"], starts - 1)

        promise(self.fetch("--state", self.folder / "client.state")[0] > first, "`fetch` does not follow it")
        second = attempt("/usr/bin/python3", ROOT / "examples/verify.py", checkpoint, survivors[0].url)
        promise("n1r0," in second.stdout, second.stderr)


if __name__ == "__main__":
    unittest.main()
