"""What the releases of versions 1 to 3 stored opens whole. tests/released/make_fixtures.py says how it was made."""

import contextlib
import csv
import json
import os
import re
import shutil
import struct
import subprocess
import time
import unittest
import urllib.request

from known_bugs import promise
from network import PROGRAM, PROGRAMS, ROOT, TRUST_FOUNDERS, NetworkTest, attempt, need, run, until


class Released(NetworkTest):
    fixture = ""

    def setUp(self):
        super().setUp()
        run("tar", "-C", self.folder, "--no-same-owner", "-xf", ROOT / "tests/released" / self.fixture)
        self.homes = sorted(self.folder.glob("node-*"))
        for home in self.homes:
            settings = home / "node.toml"
            settings.write_text(re.sub(r'"/tmp/[^"]*/node-\d/', '"', settings.read_text()))
        self.genesis = self.homes[0] / "genesis"
        self.urls = [
            "http://" + re.search(r'local_http = \["(.*)"', (home / "node.toml").read_text())[1] for home in self.homes
        ]
        ended = json.loads((self.folder / "ended.txt").read_text())
        self.last = ended["epoch"]
        # The programs' clocks go on from the moment at which the network was stopped.
        shift = self.folder / "clock"
        shift.write_bytes(struct.pack("q", round((ended["time"] - time.time()) * 1e9)))
        preloaded = {"LD_PRELOAD": str(PROGRAMS / "libdriftway_clock_shift.so"), "CLOCK_SHIFT_FILE": str(shift)}
        self.back_then = os.environ | preloaded

    def recompute(self, home, *options):
        return run(PROGRAM, "recompute", "--genesis", self.genesis, "--data", home / "data", *options)

    def get(self, url):
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=30) as response:
            return json.load(response)
        return {}

    def check_every_epoch(self):
        expected = (self.folder / "summaries.txt").read_text()
        epochs = range(self.last + 1)
        summaries = [self.recompute(self.homes[1], "--epoch", epoch, "--format", "summary") for epoch in epochs]
        self.assertEqual("".join(summaries), expected)
        verdict = self.recompute(self.homes[2], "--epoch", self.last, "--format", "csv")
        self.assertEqual(verdict, (self.folder / "verdict.csv").read_text())
        exported = ["--genesis", self.genesis, "--file", self.folder / "exported.epoch", "--format", "summary"]
        self.assertEqual(run(PROGRAM, "recompute", *exported), summaries[self.last - 3])
        return verdict

    def start(self, home, *flags):
        node = subprocess.Popen([PROGRAM, "node", "--config", home / "node.toml", *flags], env=self.back_then)
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)

    def await_verdict(self, epoch):
        latest = [f"{each}/v1/epochs/latest" for each in self.urls]
        promise(until(lambda: all(self.get(each).get("epoch", 0) >= epoch for each in latest), 240), "no new verdict")
        for each in (self.last, epoch):
            self.assertEqual(len({self.get(f"{url}/v1/epochs/{each}")["verdict"] for url in self.urls}), 1)
        self.recompute(self.homes[0], "--epoch", epoch, "--format", "summary")

    def check_clients_reach(self, epoch, *options):
        for trust in ([self.genesis, "--state", self.folder / "client-state"], [self.folder / "checkpoint"]):
            fetched = run(
                PROGRAM,
                "fetch",
                "--checkpoint",
                *trust,
                *options,
                "--from",
                self.urls[0],
                "--format",
                "json",
                env=self.back_then,
            )
            self.assertGreaterEqual(json.loads(fetched)["epoch"], epoch)

    def check_history(self):
        self.start(self.homes[0], "--moved")
        alarms = f"{self.urls[0]}/v1/history/alarms.json"
        promise(until(lambda: self.get(alarms).get("epochs_missing") == 0, 60), "some epoch is never examined")
        self.assertGreaterEqual(self.get(alarms)["last_epoch"], self.last)
        period = ["--from", self.last, "--to", self.last, "--node", self.urls[0], "--format", "csv"]
        for sealed in csv.DictReader((self.folder / "verdict.csv").read_text().splitlines()):
            (remembered,) = csv.DictReader(run(PROGRAM, "history", "relay", sealed["id"], *period).splitlines())
            for field in ("claimed_country", "claimed_lat", "claimed_lon", "status", "reason", "basis"):
                self.assertEqual(remembered[field], sealed[field])

    def judge_study(self):
        files = ROOT / "tests/format1/fixtures/study"
        command = [PROGRAM, "judge", "--roster", files / "roster.csv", "--any-pairs", "--rtts", files / "rtts.csv"]
        return attempt(*command, "--state", self.folder / "study")

    def check_standing_is_kept(self, judged):
        header, *rows = (line.split(",") for line in judged.stdout.splitlines())
        self.assertIn("1", {row[header.index("since")] for row in rows})


class ToolFilesTest(NetworkTest):
    def test_what_each_releases_init_fit_and_genesis_wrote_means_the_same(self):
        for release in ("rule1", "rule2", "rule3"):
            home = shutil.copytree(ROOT / "tests/released" / release, self.folder / release)
            (home / "relay.key").chmod(0o600)
            settings = ["--config", home / "node.toml"]
            self.assertEqual(
                run(PROGRAM, "request", *settings, "--network", "trial"), (home / "request.csv").read_text()
            )
            self.assertIn((home / "network.txt").read_text().strip(), attempt(PROGRAM, "doctor", *settings).stdout)
            inputs = [home / "request.csv", "--model", home / "model.csv", "--directory", home / "directory.csv"]
            named = ["--network", "trial", "--seed", "5e" * 32, "--force", *TRUST_FOUNDERS]
            run(PROGRAM, "genesis", *inputs, *named, "--out", home / "new.bin")


class Rule3Test(Released):
    fixture = "rule3.tar.xz"

    def test_every_epoch_of_version_3_recomputes_to_what_the_release_gave(self):
        self.assertIn("contested", self.check_every_epoch())

    def test_a_network_of_version_3_moves_to_version_4_with_its_clients(self):
        for home in self.homes:
            self.start(home, "--moved")  # Unpacking gave each folder new inodes.
        url = self.urls[0]
        starts = need(lambda: self.get(f"{url}/v1/status").get("upgrade"), "the notice", 240)["starts"]
        self.await_verdict(starts)
        self.assertEqual(self.get(f"{url}/v1/status")["rules"], 4)
        self.check_clients_reach(starts, "--all")  # Here all its relays are in one room, so few claims hold.

    def test_the_history_of_version_3_has_every_epoch(self):
        self.check_history()

    def test_a_study_of_version_3_keeps_its_standing(self):
        self.check_standing_is_kept(self.judge_study())


class Rule2Test(Released):
    fixture = "rule2.tar.xz"

    def test_every_epoch_of_version_2_recomputes_to_what_the_release_gave(self):
        self.assertIn("verified", self.check_every_epoch())

    def test_a_network_of_version_2_goes_on_with_its_clients(self):
        self.start(self.homes[0], "--moved")  # Unpacking gave each folder new inodes.
        status = need(lambda: self.get(f"{self.urls[0]}/v1/status"), "an answer")
        need(lambda: status["seats"], "a seat")
        self.assertNotIn("lost votes", status["abstains_because"], "one key's quarantine has spread to the others")
        for home in self.homes[1:]:
            self.start(home, "--moved")
        self.await_verdict(self.last + 2)
        self.check_clients_reach(self.last + 2)

    def test_a_store_of_version_2_gets_a_history_of_every_epoch_that_it_holds(self):
        self.check_history()

    def test_a_study_of_version_2_keeps_its_standing(self):
        self.check_standing_is_kept(self.judge_study())


class Rule1Test(Released):
    fixture = "rule1.tar.xz"

    def test_every_epoch_recomputes_to_what_the_release_gave(self):
        self.assertIn("contested", self.check_every_epoch())

    def test_the_network_goes_on_and_moves_to_version_2_with_its_clients(self):
        for home in self.homes:
            self.start(home, "--moved")  # That release left no stamp.
        url = self.urls[0]
        starts = need(lambda: self.get(f"{url}/v1/status").get("upgrade"), "the notice", 240)["starts"]
        self.await_verdict(starts)
        self.assertEqual(self.get(f"{url}/v1/status")["rules"], 2)
        explained = self.get(f"{url}/v1/epochs/{self.last}/explanation?relay=relay-00000")
        self.assertEqual(explained["finding"]["reason"], "supported")
        self.check_clients_reach(starts)

    def test_a_store_without_a_stamp_starts_and_does_not_vote_unasked(self):
        home = self.homes[0]
        doctor = attempt(PROGRAM, "doctor", "--config", home / "node.toml", env=self.back_then)
        promise("restored backup" in doctor.stdout, "doctor does not say that it may be a backup")
        self.start(home)
        status = need(lambda: self.get(f"{self.urls[0]}/v1/status"), "an answer")
        promise("lost votes" in status["abstains_because"], "it is taken for the node's own")

    def test_doctor_names_an_island_that_version_1_lacks(self):
        settings = self.homes[0] / "node.toml"
        text = settings.read_text()
        for key, value in {"country": '"US"', "lat": 24.6, "lon": -82.9}.items():
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text, count=1)
        settings.write_text(text)
        doctor = [PROGRAM, "doctor", "--config", settings]
        self.assertRegex(attempt(*doctor, env=self.back_then).stdout, r"(?m)^FAIL .*on an island")
        # A day later the network may be on version 2.
        shift = self.folder / "clock"
        shift.write_bytes(struct.pack("q", struct.unpack("q", shift.read_bytes())[0] + 86_400 * 10**9))
        self.assertRegex(attempt(*doctor, env=self.back_then).stdout, r"(?m)^warn .*on an island")

    def test_a_study_keeps_its_standing_and_is_told_of_the_new_rule(self):
        first, second = self.judge_study(), self.judge_study()
        self.assertIn("an older rule judged", first.stderr)
        self.assertNotIn("an older rule judged", second.stderr)
        self.check_standing_is_kept(second)


if __name__ == "__main__":
    unittest.main()
