"""`history` passes over a node that is behind or busy, and never gives its answer as the newest."""

import json
import unittest

from mirrors import MirrorsTest
from network import need

COMMITTEE_KEY = 70  # An offset within a checkpoint's first one.
NOT_CAUGHT_UP = "this node has not yet caught up with its peers"


class HistoryTest(MirrorsTest):
    def refusing(self, cause):
        """It holds only the epoch before the last, and refuses the latest."""
        body = json.dumps({"error": {"field": "epoch", "cause": cause}}).encode()

        def answer(asked):
            if "latest" in asked.path:
                self.refusals += 1
                return asked.reply(body, "Retry-After: 1", "Content-Type: application/json", status=503)
            return asked.reply(self.file(asked.path.replace("held", str(self.last - 1))))

        self.refusals = 0
        return self.serve(answer)

    def history(self, *words):
        done = self.audit("history", *words, "--format", "json")
        print(done.stderr)
        return done.returncode, json.loads(done.stdout)["epoch"]

    def test_the_latest_alarms_wait_for_no_node_while_another_has_them(self):
        need(lambda: self.file(f"/v1/epochs/{self.last - 1}/alarms.json"), "the alarms")
        for cause in (NOT_CAUGHT_UP, "busy"):
            nodes = ["--node", self.refusing(cause), "--node", self.honest]
            self.assertEqual(self.history("alarms", "--epoch", "latest", *nodes), (0, self.last))
            self.assertEqual(self.refusals, 1)
        behind = ["alarms", "--epoch", "latest", "--node", self.refusing(NOT_CAUGHT_UP)]
        self.assertEqual(self.history(*behind), (1, self.last - 1))

    def test_round_trips_come_from_a_node_that_is_behind_only_as_a_failure(self):
        behind = ["round-trips", "--node", self.refusing(NOT_CAUGHT_UP)]
        self.assertEqual(self.history(*behind, "--node", self.honest), (0, self.last))
        self.assertEqual(self.history(*behind), (1, self.last - 1))
        self.assertEqual(self.history(*behind, "--epoch", self.last - 1), (0, self.last - 1))

    def test_round_trips_of_a_period_that_lacks_its_last_epoch_are_a_failure(self):
        lacked = self.last - 2

        def answer(asked):
            body = self.file(asked.path)
            if "/history/epochs.json" in asked.path:
                sheet = json.loads(body) | {"epochs_missing": 1, "missing": [[lacked, lacked]]}
                body = json.dumps(sheet | {"rows": sheet["rows"][:-1]}).encode()
            return asked.reply(body)

        need(lambda: self.file(f"/v1/epochs/{lacked}/alarms.json"), "the history")
        period = ["history", "round-trips", "--from", lacked - 1, "--to", lacked]
        self.assertEqual(self.audit(*period, "--node", self.honest).returncode, 0)
        done = self.audit(*period, "--node", self.serve(answer))
        self.assertEqual((done.returncode, f"those epochs ({lacked})" in done.stderr), (1, True))

    def test_round_trips_must_lead_to_the_checkpoints_committee(self):
        checkpoint = self.checkpoint_of(self.last)
        question = ["round-trips", "--checkpoint", checkpoint, "--epoch", self.last - 4]
        self.assertEqual(self.history(*question), (0, self.last - 4))
        of_another_log = bytearray(checkpoint.read_bytes())
        of_another_log[COMMITTEE_KEY] ^= 1
        checkpoint.write_bytes(of_another_log)
        done = self.audit("history", *question)
        self.assertEqual((done.stdout, "another committee" in done.stderr), ("", True))

    def test_an_explanation_comes_from_a_node_that_is_behind_only_as_a_last_resort(self):
        behind = ["explain", "relay-00000", "--json", "--node", self.refusing(NOT_CAUGHT_UP)]
        self.assertEqual(json.loads(self.audit(*behind, "--node", self.honest).stdout)["epoch"], self.last)
        self.assertEqual(json.loads(self.audit(*behind).stdout)["epoch"], self.last - 1)


if __name__ == "__main__":
    unittest.main()
