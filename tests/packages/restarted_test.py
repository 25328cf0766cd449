"""The page and the packages' examples, across a restart of the log. .ci/stage shows how to run it."""

import os
import shutil
import signal
import subprocess
import sys
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from network import LOCAL_PORT, PROGRAMS, ROOT, run  # noqa: E402
from restart_test import RestartableNetwork  # noqa: E402

EXAMPLES = {"node": ["node", ROOT / "out/npm/example.js"], "rust": [ROOT / "out/crate/example"]}


class Restarted(RestartableNetwork):
    def test_all_cross_the_gap(self):
        nodes = self.found([1] * 10, "--term-epochs", 4)
        for name, command in EXAMPLES.items():
            (self.folder / name).mkdir()
            shutil.copy(self.genesis, self.folder / name / "checkpoint.bin")
            run(*command, cwd=self.folder / name)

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


if __name__ == "__main__":
    unittest.main()
