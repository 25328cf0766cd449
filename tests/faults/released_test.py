"""What the releases of versions 1 to 5 stored opens whole. The scripts in tests/released say how it was made."""

import contextlib
import csv
import json
import os
import re
import shutil
import sqlite3
import struct
import subprocess
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

from known_bugs import promise
from network import PROGRAM, PROGRAMS, ROOT, TRUST_FOUNDERS, NetworkTest, attempt, need, run, until

UPGRADE_STEP = "Run release 0.4.0 until `status` shows version 4"
BLOCKS, OPENINGS = 5, 6  # As in src/log/archive.h.
BRIDGE = Path(os.environ.get("BRIDGE_PROGRAMS", "")).resolve() / "driftway-audit"
needs_the_release = unittest.skipUnless("BRIDGE_PROGRAMS" in os.environ, "it needs a build of release 0.4.0")


def without_vast_circles(table):
    """Earlier releases printed a position whatever its radius. Every other byte is the same."""
    return re.sub(
        r"(?m)^((?:[^,\n]*,){8})[^,\n]+,[^,\n]+,(\d+),",
        lambda row: row[1] + ",,," if int(row[2]) > 3000 else row[0],
        table,
    )


class Released(NetworkTest):
    fixture = ""

    def setUp(self):
        super().setUp()
        self.unpack(self.fixture)
        self.homes = sorted(self.folder.glob("node-*"))
        for home in self.homes:
            settings = home / "node.toml"
            settings.write_text(re.sub(r'"/tmp/[^"]*/node-\d/', '"', settings.read_text()))
        self.genesis = self.homes[0] / "genesis"
        self.urls = [
            "http://" + re.search(r'local_http = \["(.*)"', (home / "node.toml").read_text())[1] for home in self.homes
        ]
        ended = json.loads((self.folder / "ended.txt").read_text())
        self.last, self.first_of_version_4 = ended["epoch"], ended.get("first_of_version_4")
        self.skipped = ended.get("skipped", [])
        # The programs' clocks go on from the moment at which the network was stopped.
        shift = self.folder / "clock"
        shift.write_bytes(struct.pack("q", round((ended["time"] - time.time()) * 1e9)))
        preloaded = {"LD_PRELOAD": str(PROGRAMS / "libdriftway_clock_shift.so"), "CLOCK_SHIFT_FILE": str(shift)}
        self.back_then = os.environ | preloaded

    def unpack(self, fixture, *members):
        run("tar", "-C", self.folder, "--no-same-owner", "-xf", ROOT / "tests/released" / fixture, *members)

    def move_clock(self, seconds):
        (shift,) = struct.unpack("q", (self.folder / "clock").read_bytes())
        (self.folder / "clock").write_bytes(struct.pack("q", shift + seconds * 10**9))

    def recompute(self, home, *options):
        return run(PROGRAM, "recompute", "--genesis", self.genesis, "--data", home / "data", *options)

    def get(self, url):
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=30) as response:
            return json.load(response)
        return {}

    def check_every_epoch(self):
        expected = (self.folder / "summaries.txt").read_text()
        epochs = [epoch for epoch in range(self.last + 1) if epoch not in self.skipped]
        summaries = [self.recompute(self.homes[1], "--epoch", epoch, "--format", "summary") for epoch in epochs]
        self.assertEqual("".join(summaries), expected)
        verdict = self.recompute(self.homes[2], "--epoch", self.last, "--format", "csv")
        self.assertEqual(verdict, without_vast_circles((self.folder / "verdict.csv").read_text()))
        exported = ["--genesis", self.genesis, "--file", self.folder / "exported.epoch", "--format", "summary"]
        self.assertEqual(run(PROGRAM, "recompute", *exported), summaries[-4])
        return verdict

    def start(self, home, *flags, program=PROGRAM, **options):
        node = subprocess.Popen(
            [program, "node", "--config", home / "node.toml", *flags], env=self.back_then, **options
        )
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)
        return node

    def await_verdict(self, epoch, since=None):
        latest = [f"{each}/v1/epochs/latest" for each in self.urls]
        promise(until(lambda: all(self.get(each).get("epoch", 0) >= epoch for each in latest), 240), "no new verdict")
        for each in (since or self.last, epoch):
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

    def check_node_names_the_upgrade_step(self):
        """SQLite's index of its write-ahead log is no part of the store, and any reader rebuilds it."""
        home = self.homes[0]

        def files():
            found = (path for path in home.rglob("*") if path.is_file() and not path.name.endswith("-shm"))
            return {path: path.read_bytes() for path in found}

        before = files()
        for command in (["node"], ["node", "--moved"], ["node", "--never-restored", "--prepare-only"], ["doctor"]):
            done = attempt(PROGRAM, *command, "--config", home / "node.toml", env=self.back_then)
            self.assertEqual(done.returncode, 1)
            self.assertIn(UPGRADE_STEP, " ".join((done.stdout + done.stderr).split()))
        promise(files() == before, "the refused node changed its folder")

    def newcomer(self, *settings):
        """A follower, which has the genesis and nothing else."""
        home = Path(tempfile.mkdtemp(dir=self.folder))
        port = 7900 + len(self.urls)
        lines = [f'genesis = "{self.genesis}"', 'data = "data"', f'local_http = ["127.0.0.1:{port}"]', *settings]
        (home / "node.toml").write_text("\n".join(lines) + "\n")
        self.homes.append(home)
        self.urls.append(f"http://127.0.0.1:{port}")
        return home

    def judge_study(self):
        files = ROOT / "tests/format1/fixtures/study"
        command = [PROGRAM, "judge", "--roster", files / "roster.csv", "--any-pairs", "--rtts", files / "rtts.csv"]
        return attempt(*command, "--state", self.folder / "study")

    def check_standing_is_kept(self, judged):
        header, *rows = (line.split(",") for line in judged.stdout.splitlines())
        self.assertIn("1", {row[header.index("since")] for row in rows})


class ToolFilesTest(NetworkTest):
    def test_what_each_releases_init_fit_and_genesis_wrote_means_the_same(self):
        for release in ("rule1", "rule2", "rule3", "rule4", "rule5"):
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


class Rule5Test(Released):
    """Its log was restarted once."""

    fixture = "rule5.tar.xz"

    def test_every_epoch_of_version_5_recomputes_to_what_the_release_gave(self):
        self.assertTrue(self.skipped)
        self.assertIn("verified", self.check_every_epoch())

    def test_a_replay_says_whether_it_began_at_the_genesis(self):
        data = self.homes[1] / "data"
        command = [PROGRAM, "recompute", "--genesis", self.genesis, "--data", data, "--format", "summary"]
        self.assertIn("every epoch since the genesis", attempt(*command).stderr)
        for kind, epoch in ((BLOCKS, 1), (OPENINGS, 2)):
            with contextlib.closing(sqlite3.connect(data / "log.sqlite")) as store, store:
                store.execute("DELETE FROM entries WHERE kind = ? AND epoch = ?", (kind, epoch))
            self.assertRegex(attempt(*command).stderr, f"replayed only from epoch {epoch + 1} on.*\n$")

    def test_a_network_of_version_5_goes_on_with_its_clients_and_takes_in_a_new_node(self):
        for home in self.homes:
            self.start(home, "--moved")
        self.start(self.newcomer("archive = true"), "--new")
        self.await_verdict(self.last + 2)
        self.check_clients_reach(self.last + 2, "--all")
        from_genesis = ["--checkpoint", self.genesis, "--state", self.folder / "new-state", "--from", self.urls[0]]
        run(PROGRAM, "fetch", *from_genesis, "--all", env=self.back_then)

    def test_the_restart_of_version_5_is_the_one_in_its_notice(self):
        self.start(self.homes[0], "--moved")
        need(lambda: self.get(f"{self.urls[0]}/v1/status"), "the node")
        notice = [self.folder / "restart.txt", "--config", self.homes[0] / "node.toml"]
        said = run(PROGRAM, "restart", *notice, env=self.back_then)
        self.assertIn("has already been restarted", said)
        self.assertIn(f"from epoch {self.skipped[0] - 1} at epoch {self.skipped[-1] + 1}", said)

    def test_the_history_of_version_5_has_every_epoch(self):
        self.check_history()

    def test_a_study_of_version_5_keeps_its_standing(self):
        judged = self.judge_study()
        self.assertIn("an older rule judged", judged.stderr)
        self.check_standing_is_kept(judged)


class Rule4Test(Released):
    fixture = "rule4.tar.xz"

    def test_every_epoch_of_version_4_recomputes_to_what_the_release_gave(self):
        self.assertIn("contested", self.check_every_epoch())

    def test_a_network_of_version_4_goes_on_with_its_clients(self):
        for home in self.homes:
            self.start(home, "--moved")  # Unpacking gave each folder new inodes.
        self.await_verdict(self.last + 2)
        self.check_clients_reach(self.last + 2, "--all")  # Here all its relays are in one room, so few claims hold.

    def test_the_history_of_version_4_has_every_epoch(self):
        self.check_history()

    def test_a_study_of_version_4_keeps_its_standing(self):
        self.check_standing_is_kept(self.judge_study())

    def test_version_4_needs_no_second_program(self):
        alone = shutil.copy(PROGRAM, self.folder)
        run(alone, "recompute", "--genesis", self.genesis, "--data", self.homes[0] / "data", "--format", "summary")
        old = ROOT / "tests/released/rule3/genesis.bin"
        refused = attempt(alone, "recompute", "--genesis", old, "--data", self.homes[0] / "data")
        self.assertEqual(refused.returncode, 1)
        self.assertIn(f"only {self.folder}/driftway-audit-past has", refused.stderr)


class UpgradedTest(Released):
    """Its genesis is of version 1, and release 0.4.0 has taken it to version 4."""

    fixture = "upgraded.tar.xz"

    def test_the_epochs_of_every_version_recompute_to_what_the_release_gave(self):
        self.check_every_epoch()

    def test_an_upgraded_network_goes_on_with_its_clients_and_takes_in_new_nodes(self):
        emptied = self.homes[3]
        for home in self.homes[:3]:
            self.start(home, "--moved")
        archive = self.newcomer("archive = true")
        self.start(archive, "--new")
        self.start(self.newcomer(), "--new")
        shutil.rmtree(emptied / "data")
        self.start(emptied, "--recover")
        self.await_verdict(self.last + 2, since=self.last + 2)
        self.check_clients_reach(self.last + 2, "--all")
        promise(until(lambda: self.get(f"{self.urls[3]}/v1/status").get("voting")), "the emptied node got no vote")

        log = ["--genesis", self.genesis, "--data", archive / "data", "--format", "summary"]
        promise(until(lambda: attempt(PROGRAM, "recompute", *log, "--epoch", 0).returncode == 0), "no old epochs")
        replayed = attempt(PROGRAM, "recompute", *log, "--epoch", self.last)
        self.assertTrue((self.folder / "summaries.txt").read_text().endswith(replayed.stdout or "no summary"))
        self.assertEqual(replayed.stderr.count("checked epoch"), self.last + 1)

    @needs_the_release
    def test_a_store_of_version_1_reaches_version_4_with_the_release_among_nodes_of_this_build(self):
        straggler = self.homes[3]
        shutil.rmtree(straggler / "data")
        self.unpack("rule1.tar.xz", "./node-3/data")
        for home in self.homes[:3]:
            self.start(home, "--moved")
        old = self.start(straggler, "--moved", program=BRIDGE)
        promise(until(lambda: self.get(f"{self.urls[3]}/v1/status").get("rules") == 4), "it did not catch up")
        old.terminate()
        old.wait()
        self.start(straggler)
        self.await_verdict(self.last + 2, since=self.last + 2)

    def test_old_epochs_are_served_as_stored_and_explained_as_the_release_did(self):
        url = self.urls[0]
        self.start(self.homes[0], "--moved")
        need(lambda: self.get(f"{url}/v1/status"), "an answer")
        for epoch, expected in json.loads((self.folder / "explained.txt").read_text()).items():
            explained = json.loads(run(PROGRAM, "explain", "relay-00000", "--node", url, "--epoch", epoch, "--json"))
            expected["witnesses"] = [each | {"needed_ms": None, "mute": None} for each in expected["witnesses"]]
            for field in ("finding", "witnesses", "rivals"):
                self.assertEqual(explained[field], expected[field], f"{field} of epoch {epoch}")
            self.assertIn("Witnesses", run(PROGRAM, "explain", "relay-00000", "--node", url, "--epoch", epoch))
            is_old = int(epoch) < self.first_of_version_4
            self.assertEqual(self.get(f"{url}/v1/epochs/{epoch}/explanation?relay=relay-00000") == {}, is_old)
            with urllib.request.urlopen(f"{url}/v1/epochs/{epoch}/verdict.csv", timeout=30) as served:
                recomputed = ["--genesis", self.genesis, "--node", url, "--epoch", epoch, "--format", "csv"]
                self.assertEqual(served.read().decode(), run(PROGRAM, "recompute", *recomputed))
            self.assertIn("relay-00000,", run(PROGRAM, "history", "round-trips", "--node", url, "--epoch", epoch))

    def test_the_history_of_an_upgraded_network_has_every_epoch(self):
        self.check_history()


class RelaunchedTest(Released):
    """Release 0.4.0 relaunched it twice, and copied the earlier logs into each store."""

    fixture = "relaunched.tar.xz"

    def check_every_log(self):
        for name in ("first", "second", "third"):
            expected = (self.folder / f"{name}.summaries").read_text()
            genesis, exported = ("--genesis", self.folder / f"{name}.bin"), self.folder / "exported"
            found = ""
            for epoch in range(expected.count("epoch")):
                run(PROGRAM, "export", *genesis, "--data", self.homes[1] / "data", "--epoch", epoch, "--out", exported)
                found += run(PROGRAM, "recompute", *genesis, "--file", exported, "--format", "summary")
            self.assertEqual(found, expected)

    def test_a_relaunched_network_goes_on_with_its_client_and_keeps_its_earlier_logs(self):
        self.genesis = self.folder / "third.bin"
        self.check_every_log()
        for home in self.homes:
            self.start(home, "--moved")
        self.await_verdict(self.last + 4, since=self.last + 4)
        asked = ["--state", self.folder / "third.state", "--from", self.urls[0], "--all", "--format", "json"]
        self.assertGreaterEqual(json.loads(run(PROGRAM, "fetch", *asked, env=self.back_then))["epoch"], self.last + 4)
        self.assertEqual(self.get(f"{self.urls[0]}/v1/epochs/{2**26 + 1}"), {})
        self.check_every_log()


class Rule3Test(Released):
    fixture = "rule3.tar.xz"

    def test_every_epoch_of_version_3_recomputes_to_what_the_release_gave(self):
        self.assertIn("contested", self.check_every_epoch())

    def test_a_node_of_version_3_names_the_upgrade_step(self):
        self.check_node_names_the_upgrade_step()

    @needs_the_release
    def test_a_peer_that_shows_an_old_state_cannot_stop_a_new_node(self):
        self.move_clock(3600)
        self.start(self.homes[0], "--moved", program=BRIDGE)
        home, log = self.newcomer(), self.folder / "log"
        node = self.start(home, "--new", stderr=self.enterContext(log.open("w")))
        promise(until(lambda: "the network has version 3" in log.read_text()), "it does not say what it found")
        status = self.get(f"{self.urls[-1]}/v1/status")
        promise(node.poll() is None and status["epoch"] == 0 and not status["caught_up"], "it stopped or skipped")
        self.assertIn(UPGRADE_STEP, attempt(PROGRAM, "status", "--config", home / "node.toml").stderr)

    def test_a_study_of_version_3_keeps_its_standing(self):
        self.check_standing_is_kept(self.judge_study())


class Rule2Test(Released):
    fixture = "rule2.tar.xz"

    def test_every_epoch_of_version_2_recomputes_to_what_the_release_gave(self):
        self.assertIn("verified", self.check_every_epoch())

    def test_a_node_of_version_2_names_the_upgrade_step(self):
        self.check_node_names_the_upgrade_step()

    def test_a_study_of_version_2_keeps_its_standing(self):
        self.check_standing_is_kept(self.judge_study())


class Rule1Test(Released):
    fixture = "rule1.tar.xz"

    def test_every_epoch_recomputes_to_what_the_release_gave(self):
        self.assertIn("contested", self.check_every_epoch())

    def test_a_node_of_version_1_names_the_upgrade_step(self):
        self.check_node_names_the_upgrade_step()

    def test_no_store_is_made_for_a_network_that_is_too_young_to_have_upgraded(self):
        home = self.newcomer()
        self.move_clock(-3600)
        self.assertIn(
            UPGRADE_STEP, attempt(PROGRAM, "node", "--config", home / "node.toml", "--new", env=self.back_then).stderr
        )
        self.assertFalse((home / "data/log.sqlite").exists())

    @needs_the_release
    def test_release_0_4_goes_on_from_the_folders_that_this_build_refused(self):
        self.check_node_names_the_upgrade_step()
        for home in self.homes:
            self.start(home, "--moved", program=BRIDGE)
        home = self.newcomer()
        stopped = attempt(PROGRAM, "node", "--config", home / "node.toml", "--new", env=self.back_then)
        promise(stopped.returncode == 1 and UPGRADE_STEP in stopped.stderr, "a new node did not stop")
        self.start(home, program=BRIDGE)
        self.await_verdict(self.last + 2, since=self.last + 2)

    def test_a_study_keeps_its_standing_and_is_told_of_the_new_rule(self):
        first, second = self.judge_study(), self.judge_study()
        self.assertIn("an older rule judged", first.stderr)
        self.assertNotIn("an older rule judged", second.stderr)
        self.check_standing_is_kept(second)


if __name__ == "__main__":
    unittest.main()
