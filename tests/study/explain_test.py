"""An explanation agrees with its finding, in a study of hosts on uneven home lines. The argument is driftway-audit."""

import csv
import json
import random
import subprocess
import tempfile
import unittest
from pathlib import Path

from atlas_test import PROGRAM, TOWNS, km


def run(*words):
    return subprocess.run([PROGRAM, *words], capture_output=True, text=True, check=True).stdout


class Explain(unittest.TestCase):
    def inconclusive(self, rules, slowest_line_ms):
        """The explanations of those that came nearest, in four epochs."""
        folder, dice = Path(self.enterContext(tempfile.TemporaryDirectory())), random.Random(6)
        towns = {f"r{number:02}-{host:02}": town for number, town in enumerate(TOWNS) for host in range(16)}
        line_ms = {name: dice.uniform(4, slowest_line_ms) if index % 2 else 0.3 for index, name in enumerate(towns)}
        rows = (",".join(map(str, [name, *town])) for name, town in towns.items())
        (folder / "roster").write_text("\n".join(["id,country,lat,lon", *rows, ""]))

        def timed(a, b):
            lines = sum(line_ms[end] * dice.uniform(0.3, 2.5) for end in (a, b))
            return f"{a},{b},{0.5 + km(towns[a], towns[b]) / 60 + lines:.2f}\n"

        for epoch in range(1, 5):
            study = ["--roster", folder / "roster", "--beacon", f"{epoch:064x}", "--state", folder / "state"]
            study += ["--rules", rules]
            pairs = [(row["a"], row["b"]) for row in csv.DictReader(run("schedule", *study).splitlines())]
            (folder / "rtts").write_text("from,to,rtt_ms\n" + "".join(timed(a, b) + timed(b, a) for a, b in pairs))
            study += ["--rtts", folder / "rtts"]
            failed = [
                row for row in csv.DictReader(run("judge", *study).splitlines()) if row["reason"] == "inconclusive"
            ]
            for row in sorted(failed, key=lambda each: each["score"])[-8:]:
                yield json.loads(run("explain", row["id"], "--format", "json", *study))

    def test_a_relay_that_lost_its_vote_is_not_said_to_have_ruled_out_every_rival(self):
        summaries = [told["summary"] for told in self.inconclusive("4", 18) if "not fast enough" in told["summary"][0]]
        self.assertGreater(len(summaries), 10)
        for summary in summaries:
            self.assertNotIn("ruled out all", " ".join(summary))

    def test_a_relay_is_called_too_slow_only_if_no_witness_got_the_time_that_it_needed(self):
        told = list(self.inconclusive("5", 60))
        self.assertGreater(len(told), 10)
        for each in told:
            in_time = [seen["rtt_ms"] <= seen["needed_ms"] for seen in each["witnesses"] if seen["needed_ms"]]
            self.assertEqual("too slow to prove" in each["summary"][0], bool(in_time) and not any(in_time), each["id"])


if __name__ == "__main__":
    unittest.main()
