"""What the release with rule version 1 stored opens whole. tests/released/make_fixtures.py says how it was made."""

import contextlib
import json
import os
import re
import shutil
import sqlite3
import struct
import subprocess
import time
import unittest
import urllib.request

from known_bugs import known_bug, promise
from network import PROGRAM, PROGRAMS, ROOT, NetworkTest, attempt, need, run, until


class ReleasedTest(NetworkTest):
    def setUp(self):
        super().setUp()
        run("tar", "-C", self.folder, "--no-same-owner", "-xf", ROOT / "tests/released/rule1.tar.xz")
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

    def test_every_epoch_recomputes_to_what_the_release_gave(self):
        expected = (self.folder / "summaries.txt").read_text()
        epochs = range(self.last + 1)
        summaries = [self.recompute(self.homes[1], "--epoch", epoch, "--format", "summary") for epoch in epochs]
        self.assertEqual("".join(summaries), expected)
        verdict = self.recompute(self.homes[2], "--epoch", self.last, "--format", "csv")
        self.assertEqual(verdict, (self.folder / "verdict.csv").read_text())
        self.assertIn("contested", verdict)
        exported = ["--genesis", self.genesis, "--file", self.folder / "exported.epoch", "--format", "summary"]
        self.assertEqual(run(PROGRAM, "recompute", *exported), summaries[self.last - 3])

    def test_the_network_goes_on_and_moves_to_version_2_with_its_clients(self):
        for home in self.homes:
            node = subprocess.Popen([PROGRAM, "node", "--config", home / "node.toml"], env=self.back_then)
            self.addCleanup(node.wait)
            self.addCleanup(node.kill)
        url = self.urls[0]
        starts = need(lambda: self.get(f"{url}/v1/status").get("upgrade"), "the notice", 240)["starts"]
        latest = [f"{each}/v1/epochs/latest" for each in self.urls]
        promise(until(lambda: all(self.get(each).get("epoch", 0) >= starts for each in latest), 240), "no new verdict")
        self.assertEqual(self.get(f"{url}/v1/status")["rules"], 2)

        for epoch in (self.last, starts):
            self.assertEqual(len({self.get(f"{each}/v1/epochs/{epoch}")["verdict"] for each in self.urls}), 1)
        explained = self.get(f"{url}/v1/epochs/{self.last}/explanation?relay=relay-00000")
        self.assertEqual(explained["finding"]["reason"], "supported")
        self.recompute(self.homes[0], "--epoch", starts, "--format", "summary")
        for trust in ([self.genesis, "--state", self.folder / "client-state"], [self.folder / "checkpoint"]):
            fetched = run(
                PROGRAM, "fetch", "--checkpoint", *trust, "--from", url, "--format", "json", env=self.back_then
            )
            self.assertGreaterEqual(json.loads(fetched)["epoch"], starts)

    def test_a_backup_from_before_the_upgrade_does_not_run_unasked(self):
        home = self.homes[0]

        def tool(*command):
            return attempt(PROGRAM, *command, "--config", home / "node.toml", env=self.back_then)

        run("cp", "-a", home / "data", self.folder / "backup")
        for _ in range(2):
            promise(tool("node", "--prepare-only").returncode == 0, "the upgrade needs a flag")
        shutil.rmtree(home / "data")
        run("cp", "-a", self.folder / "backup", home / "data")
        promise("restored backup" in tool("node", "--prepare-only").stderr, "the backup is taken for the node's own")
        promise("restored backup" in tool("doctor").stdout, "doctor does not say so")
        for flags in (["--recover"], []):
            promise(tool("node", "--prepare-only", *flags).returncode == 0, "the backup cannot be recovered")

    def notices_backup_after_the_release(self, restore):
        data, backup = self.homes[0] / "data", self.folder / "backup"
        prepare = [PROGRAM, "node", "--prepare-only", "--config", self.homes[0] / "node.toml"]
        run(*prepare, env=self.back_then)
        run("cp", "-a", data, backup)
        # As the release commits: it neither counts that, nor renames the stamp, and it keeps the log's file.
        insert = "INSERT INTO entries SELECT kind, epoch, slot + 1000, value FROM entries LIMIT 1"
        with contextlib.closing(sqlite3.connect(f"file:{data}/log.sqlite?mode=ro", uri=True)) as reader:
            reader.execute("PRAGMA schema_version").fetchall()
            with contextlib.closing(sqlite3.connect(data / "log.sqlite")) as store, store:
                store.execute(insert)
        restore(backup, data)
        return "restored backup" in attempt(*prepare, env=self.back_then).stderr

    def test_a_backup_is_noticed_though_only_the_release_has_run_since(self):
        def copy(backup, data):
            run("cp", "-a", f"{backup}/.", data)

        promise(self.notices_backup_after_the_release(copy), "it is taken for the node's own")

    @known_bug("backup-before-going-back-votes-again")
    def test_a_backup_is_noticed_though_only_the_releases_files_are_written_over(self):
        def copy_in_place(backup, data):
            run("cp", "-a", *backup.glob("log.sqlite*"), data)

        promise(self.notices_backup_after_the_release(copy_in_place), "it is taken for the node's own")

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
        files = ROOT / "tests/format1/fixtures/study"
        command = [PROGRAM, "judge", "--roster", files / "roster.csv", "--any-pairs", "--rtts", files / "rtts.csv"]
        first, second = (attempt(*command, "--state", self.folder / "study") for _ in range(2))
        self.assertIn("an older rule judged", first.stderr)
        self.assertNotIn("an older rule judged", second.stderr)
        header, *rows = (line.split(",") for line in second.stdout.splitlines())
        self.assertIn("1", {row[header.index("since")] for row in rows})


if __name__ == "__main__":
    unittest.main()
