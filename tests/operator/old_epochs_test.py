"""An auditor checks an epoch that the node it asks has dropped, with real processes."""

import fcntl
import os
import subprocess
import unittest

from operators import PATIENCE_S, PROGRAM, OperatorTest, run


class OldEpochs(OperatorTest):
    def test_an_epoch_is_fetched_from_its_keepers(self) -> None:
        keeper, *_ = self.found(*(f"r{number}" for number in range(13)))
        follower = self.enlist("follower")
        follower.edit("recent_epochs = 48", "recent_epochs = 2")
        text = follower.config.read_text()
        follower.config.write_text(text[: text.index("[[relay]]")])
        for each in self.operators:
            each.start("--new")

        keeper.wait_for("/v1/status", lambda status: status["epoch"] > 1)
        follower.wait_for(
            "/v1/status",
            lambda status: (
                status["epoch"] > 3
                and status["caught_up"]
                and status["last_complete"]
                and status["counters"].get("epochs_dropped", 0) >= 2
            ),
        )
        # The counter runs ahead of the disk, and the epoch does not.
        counted_in = follower.wait_for("/v1/status", bool)["epoch"]
        follower.wait_for("/v1/status", lambda status: status["epoch"] > counted_in)
        # Asked only now, since an answer from before the drop would stay in the node's cache.
        self.assertEqual(follower.request("/v1/epochs/1/block")[0].status, 404)
        exported = self.folder / "1.epoch"
        run("export", "--genesis", self.genesis, "--node", follower.public_url, "--epoch", 1, "--out", exported)
        verdict = run("recompute", "--genesis", self.genesis, "--file", exported)
        self.assertEqual(verdict, keeper.request("/v1/epochs/1/verdict")[1])
        self.a_check_outlasts_its_epoch(follower)

    def a_check_outlasts_its_epoch(self, follower) -> None:
        """Each run's standard error is a full pipe, so it stops once it has checked the oldest epoch."""
        reader, writer = os.pipe()
        filling = os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        command = [PROGRAM, "recompute", "--genesis", self.genesis, "--format", "summary"]
        checks = [
            subprocess.Popen([*command, *source], stdout=subprocess.DEVNULL, stderr=writer)
            for source in (["--data", follower.data], ["--node", follower.public_url])
        ]
        os.close(writer)
        unsealed = follower.json("/v1/status")["epoch"]
        counted = follower.wait_for("/v1/status", lambda status: status["counters"]["epochs_dropped"] > unsealed)
        follower.wait_for("/v1/status", lambda status: status["epoch"] > counted["epoch"])
        self.assertEqual(follower.request(f"/v1/epochs/{unsealed}/verdict.csv")[0].status, 404)
        self.assertEqual([check.poll() for check in checks], [None, None])
        with open(reader, "rb") as said:
            told = said.read()[filling:]
        self.assertEqual([check.wait(PATIENCE_S) for check in checks], [0, 0], told)


if __name__ == "__main__":
    unittest.main()
