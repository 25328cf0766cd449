"""The upgrade steps of CHANGELOG.md, followed on the files that release 0.1.0 wrote."""

import json
import os
import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from operators import PATIENCE_S, PROGRAM, PUBLIC_PORT, SEED, attempt, failure, run

FIXTURES = Path(__file__).resolve().parent / "fixtures"
EPOCHS = 8
MEMBERS = ("ada", "ben", "cy", "eve")
RELEASED = Path(os.environ.get("BRIDGE_PROGRAMS", "")).resolve() / "driftway-audit"


class Format1(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / "copy"
        shutil.copytree(FIXTURES, self.folder)
        self.genesis = self.folder / "genesis.bin"
        for member in MEMBERS:
            (self.folder / member / "relay.key").chmod(0o600)
            shutil.copy(self.genesis, self.folder / member)
            shutil.copy(self.folder / "directory.csv", self.folder / member)
        self.log = ("--genesis", self.genesis, "--data", self.folder / "ada/data")

    def assert_unaltered(self, data: Path) -> None:
        for original in (FIXTURES / "ada/data").iterdir():
            self.assertEqual((data / original.name).read_bytes(), original.read_bytes())

    def relaunch(self) -> Path:
        successor = self.folder / "successor.bin"
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        options = ("--directory", self.folder / "directory.csv", "--seed", SEED, "--first-close", now)
        subprocess.run(
            [RELEASED, "relaunch", *self.log, self.folder / "ben/data", *options, "--out", successor], check=True
        )
        return successor

    def test_every_epoch_comes_back_as_the_release_gave_it(self) -> None:
        expected = (FIXTURES / "summaries.txt").read_bytes()
        exported = self.folder / "exported"
        summaries = b""
        for epoch in range(expected.count(b"epoch")):
            summaries += run("export", *self.log, "--epoch", epoch, "--out", exported)
            from_file = attempt("recompute", "--genesis", self.genesis, "--file", exported)
            self.assertIn(b"not judged again", from_file.stderr)
            self.assertEqual(from_file.stdout, run("recompute", *self.log, "--epoch", epoch))
        self.assertEqual(summaries, expected)
        for form in ("bytes", "csv"):
            self.assertEqual(run("recompute", *self.log, "--format", form), (FIXTURES / f"verdict.{form}").read_bytes())
        for form in ("json", "geojson"):
            verdict = json.loads(run("recompute", *self.log, "--format", form))
            self.assertEqual(verdict, json.loads((FIXTURES / f"verdict.{form}").read_bytes()))
        self.assert_unaltered(self.folder / "ada/data")

    def test_the_releases_export_is_checked_but_holds_no_verdict(self) -> None:
        check = ("recompute", "--genesis", self.genesis, "--file", self.folder / "exported.epoch")
        self.assertIn(b"epoch    3 ", summary := run(*check, "--format", "summary"))
        self.assertIn(summary, (FIXTURES / "summaries.txt").read_bytes())
        self.assertIn("--format summary", failure(*check, "--format", "csv"))

    def test_a_node_names_the_step_to_take_and_leaves_the_store_alone(self) -> None:
        node = ("node", "--config", self.folder / "ada/node.toml")
        self.assertIn("`driftway-audit relaunch` of release 0.4.0", failure(*node))
        shutil.copy(FIXTURES.parents[1] / "released/rule4/genesis.bin", self.folder / "ada")
        for options in ((), ("--new",), ("--recover",)):
            advice = failure(*node, *options)
            self.assertIn("move the folder aside and start once with --new", advice)
            self.assertIn("--recover if its keys have already run there", advice)
        self.assert_unaltered(self.folder / "ada/data")

    def test_a_client_names_the_step_to_take(self) -> None:
        address = (self.folder / "directory.csv").read_text().split(",")[-1].strip()
        for option, name in (
            ("--checkpoint", "checkpoint"),
            ("--checkpoint", "genesis.bin"),
            ("--state", "client-state"),
        ):
            message = failure("fetch", option, self.folder / name, "--from", f"http://{address}:{PUBLIC_PORT}")
            self.assertIn("a checkpoint of the new network", message)

    def summaries_in(self, member: str) -> bytes:
        """Of the old epochs that its new store holds."""
        log = ("--genesis", self.genesis, "--data", self.folder / member / "data", "--format", "summary")
        return b"".join(attempt("recompute", *log, "--epoch", epoch).stdout for epoch in range(EPOCHS))

    @unittest.skipUnless("BRIDGE_PROGRAMS" in os.environ, "it needs a build of release 0.4.0")
    def test_the_relaunched_network_seals_with_the_same_keys_and_settings_and_keeps_the_old_epochs(self) -> None:
        successor = self.relaunch()
        old_data = (self.folder / "ada/data").rename(self.folder / "ada/old-data")
        shutil.rmtree(self.folder / "ben/data")
        for member in MEMBERS:
            shutil.copy(successor, self.folder / member / "genesis.bin")
            settings = ("--config", self.folder / member / "node.toml")
            run("node", *settings, "--new", "--prepare-only")
            if member == "ada":
                subprocess.run(
                    [RELEASED, "inherit", *settings, "--genesis", self.genesis, "--data", old_data], check=True
                )
            node = subprocess.Popen([RELEASED if member == "eve" else PROGRAM, "node", *settings])
            self.addCleanup(node.wait)
            self.addCleanup(node.kill)
        deadline = time.monotonic() + PATIENCE_S
        latest = ("recompute", "--genesis", successor, "--data", self.folder / "ada/data", "--format", "json")
        while (done := attempt(*latest)).returncode != 0 and time.monotonic() < deadline:
            time.sleep(0.5)
        self.assertEqual(tuple(relay["id"] for relay in json.loads(done.stdout)["relays"]), MEMBERS)
        run("recompute", "--genesis", self.genesis, "--data", old_data)

        self.assertEqual(self.summaries_in("ada"), (FIXTURES / "summaries.txt").read_bytes())
        copy = ("--genesis", self.genesis, "--data", self.folder / "ada/data", "--epoch", EPOCHS - 1)
        self.assertEqual(run("recompute", *copy, "--format", "csv"), (FIXTURES / "verdict.csv").read_bytes())
        run("export", *copy, "--out", self.folder / "exported")


if __name__ == "__main__":
    unittest.main()
