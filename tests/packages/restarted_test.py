"""The page, the packages' examples and every client, across a restart of the log. .ci/stage shows how to run it."""

import os
import shutil
import signal
import subprocess
import sys
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from interfaces import programs  # noqa: E402
from network import LOCAL_PORT, PROGRAMS, ROOT, attempt, run  # noqa: E402
from restart_test import RestartableNetwork  # noqa: E402

EXAMPLES = {"node": ["node", ROOT / "out/npm/example.js"], "rust": [ROOT / "out/crate/example"]}


class Restarted(RestartableNetwork):
    def test_all_cross_the_gap(self):
        clients = programs(self)
        nodes = self.found([1] * 10, "--term-epochs", 4)
        for name, command in EXAMPLES.items():
            (self.folder / name).mkdir()
            shutil.copy(self.genesis, self.folder / name / "checkpoint.bin")
            run(*command, cwd=self.folder / name)

        def epoch_taken_by(name):
            """By its state, since a busy machine may leave an epoch with no relay to choose."""
            checkpoint = self.folder / f"{name}-app/checkpoint"
            print(name, attempt(*clients[name], checkpoint, "DE", nodes[0].url).stderr)
            return self.fetch("--state", f"{checkpoint}.state", "--from", "10.0.0.1:1")[0]

        for name in clients:
            (self.folder / f"{name}-app").mkdir()
            shutil.copy(self.genesis, self.folder / f"{name}-app/checkpoint")
            self.assertGreater(epoch_taken_by(name), 0, name)

        for node in nodes[6:]:
            node.stop(signal.SIGKILL)
        stalled = self.await_stall(nodes[:6])
        self.restart(*self.published_by(0))
        first = self.await_verdict_after_restart([*nodes[:6], self.own])

        setting = {"PAGE": f"http://127.0.0.1:{LOCAL_PORT}/", "STALLED": str(stalled), "FIRST": str(first)}
        with nodes[0].inside():
            subprocess.run(["node", PROGRAMS / "tests/operator/restart.test.js"], env=os.environ | setting, check=True)
        for name, command in EXAMPLES.items():
            self.assertRegex(run(*command, cwd=self.folder / name), r"^n\d+r0 ")
            held, _ = self.fetch("--state", self.folder / name / "driftway.state", "--from", "10.0.0.1:1")  # No mirror.
            self.assertGreater(held, first)
        for name in clients:
            self.assertGreater(epoch_taken_by(name), first, name)


if __name__ == "__main__":
    unittest.main()
