"""A restart whose base is the last epoch of version 4, so that no sealed state names its electorate."""

import signal
import unittest

from known_bugs import promise
from network import PROGRAM, ROOT, attempt, need, run
from restart_test import RestartableNetwork, restart_of


class RestartAtSwitchTest(RestartableNetwork):
    def make_genesis(self, *options, **timing):
        super().make_genesis(*options, **timing)
        self.start_on_version_4()

    def test_both_clients_follow_it(self):
        *survivors, one, other = self.found([1] * 5, "--term-epochs", 3, "--upgrade-notice-epochs", 2)
        checkpoint = self.folder / "checkpoint.bin"
        run(PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", one.url, "--out", checkpoint)
        starts = need(lambda: (status := one.status())["rules"] == 5 and status["epoch"], "the switch")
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
