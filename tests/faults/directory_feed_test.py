"""A maintainer makes the directory from Tor's lists and the operators' requests, and nodes follow it at a URL."""

import contextlib
import csv
import functools
import http.server
import json
import os
import signal
import socket
import struct
import threading
import time
import unittest
from unittest import mock

from known_bugs import known_bug, promise
from network import LOCAL_PORT, PROGRAM, PROGRAMS, NetworkTest, attempt, need, run, until
from tor_documents import Router, authorities, consensus, onionoo, signed, strangers, trust_authorities

URL = "http://10.0.0.1:8080/directory.csv"


class Files(http.server.SimpleHTTPRequestHandler):
    def handle(self):
        self.server.asked.append(self.client_address)
        with contextlib.suppress(ConnectionError):
            super().handle()

    def copyfile(self, source, output):
        while self.server.trickles and (piece := source.read(300)):  # Just too fast to count as stalled.
            output.write(piece)
            time.sleep(0.1)
        super().copyfile(source, output)

    def log_message(self, *_):
        pass


class DirectoryFeedTest(NetworkTest):
    def setUp(self):
        super().setUp()
        self.requests, self.published = self.folder / "requests", self.folder / "www" / "directory.csv"
        self.requests.mkdir()
        self.published.parent.mkdir()
        self.signer = run(PROGRAM, "keygen", self.folder / "directory.key").strip()
        self.routers = []
        self.enterContext(mock.patch.dict(os.environ, trust_authorities(self.folder)))

    def tor_relay(self, founder=True):
        """A machine with one relay, whose id is the fingerprint of keys that Tor itself makes."""
        machine = self.machine(0)
        machine.config.unlink()
        tor = [
            "tor",
            "--ignore-missing-torrc",
            "-f",
            "/none",
            "--defaults-torrc",
            "/none",
            "--ORPort",
            "127.0.0.1:9001",
        ]
        run(*tor, "--list-fingerprint", "--DisableNetwork", 1, "--DataDirectory", machine.folder / "tor")
        router = Router((machine.folder / "tor/fingerprint").read_text().split()[1], machine.addresses[0])
        self.routers.append(router)
        self.init(machine.folder, router, *(["--network", "trial"] if founder else []))
        (self.requests / machine.name).write_text(self.request(machine.folder, machine).stdout)
        return machine

    def init(self, folder, router, *options):
        relay = ["--id", router.fingerprint, "--address", router.ipv4, "--country", "DE", "--lat", 50.1, "--lon", 8.7]
        following = ["--directory", URL, "--directory-key", self.signer]
        return run(PROGRAM, "init", "--dir", folder, "--force", *relay, *following, *options).split(",")[-2]

    def request(self, folder, owner, network="trial"):
        key = owner.folder / "tor/keys/secret_id_key"
        return attempt(PROGRAM, "request", "--config", folder / "node.toml", "--network", network, "--tor-key", key)

    def publish_directory(self):
        """No node gets a copy."""

    def publish(self, *options, kind=consensus, text=None):
        source = self.folder / "source"
        source.write_text(kind(self.routers) if text is None else text)
        signing = ["--genesis", self.genesis, "--key", self.folder / "directory.key", "--out", self.published]
        return attempt(
            PROGRAM, "directory", f"--{kind.__name__}", source, "--requests", self.requests, *signing, *options
        )

    def hours_ahead(self, hours):
        (self.folder / "clock").write_bytes(struct.pack("q", hours * 3600 * 10**9))
        shim = str(PROGRAMS / "libdriftway_clock_shift.so")
        return mock.patch.dict(os.environ, LD_PRELOAD=shim, CLOCK_SHIFT_FILE=str(self.folder / "clock"))

    def listed(self):
        return {row["id"]: row["key"] for row in csv.DictReader(self.published.read_text().splitlines()[1:])}

    def serve(self):
        server = http.server.ThreadingHTTPServer(
            ("10.0.0.1", 8080), functools.partial(Files, directory=self.published.parent)
        )
        server.asked, server.trickles = [], False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        return server

    def test_a_new_row_reaches_ten_nodes_with_no_copying(self):
        nodes = [self.tor_relay() for _ in range(10)]
        self.make_genesis(epoch_seconds=4)
        self.assertEqual(self.publish().stdout.count("added"), 10)
        self.serve()
        for node in nodes:
            node.start("--new")
        need(lambda: all(node.epoch() >= 1 for node in nodes), "the first seal")

        newcomer = self.tor_relay(founder=False)
        newcomer.start("--new")
        changes = json.loads(self.publish("--format", "json", kind=onionoo).stdout)["relays"]
        self.assertEqual([(row["id"], row["change"]) for row in changes], [(self.routers[-1].fingerprint, "added")])
        self.assertTrue(until(lambda: all("now lists 11 relays" in node.log.read_text() for node in nodes)))
        self.assertTrue(until(lambda: all(node.status().get("roster_size") == 11 for node in self.machines)))
        self.assertEqual(list(self.folder.glob("n*/directory.csv")), [])

    def test_a_verdict_counts_the_relays_that_have_sent_no_request(self):
        nodes = [self.tor_relay() for _ in range(4)]
        self.routers += strangers(76)
        self.make_genesis("--valid-epochs", 100, epoch_seconds=3)
        if released := os.environ.get("BRIDGE_PROGRAMS"):  # Release 0.4.0 takes the edition, and is outvoted.
            nodes[0].program = f"{released}/driftway-audit"
            self.start_on_version_4()
        told = self.publish().stderr
        self.serve()
        for node in nodes:
            node.start("--new")
        need(lambda: all(node.latest() >= 1 for node in nodes), "the first verdict")

        def gauge():
            verdict = json.loads(run(PROGRAM, "fetch", "--checkpoint", self.genesis, "--all", "--format", "json"))
            return verdict["enrolled"], verdict["directory_size"]

        self.assertTrue(until(lambda: gauge() == (4, 80), 10), gauge())
        self.assertIn("4 of the network's 80 relays", told)
        self.routers = self.routers[:-10]  # No row changes.
        self.publish()
        self.assertTrue(until(lambda: gauge() == (4, 70), 30), gauge())

        # The size passes through a plain copy, also one from which a relay was banned by hand.
        printed = run(PROGRAM, "directory", "--directory", self.published).splitlines(keepends=True)
        (self.folder / "plain.csv").write_text("".join(printed[:1] + printed[2:]))
        again = attempt(PROGRAM, "directory", "--directory", self.folder / "plain.csv")
        self.assertIn("3 of the network's 70 relays", again.stderr)
        (self.folder / "plain.csv").write_text("".join(printed).replace(",70\n", ",7 000\n", 1))
        again = attempt(PROGRAM, "directory", "--directory", self.folder / "plain.csv")
        self.assertEqual((again.returncode, "line 2: network_size" in again.stderr), (1, True), again.stderr)

    def test_a_node_refuses_an_older_copy_and_says_when_its_own_is_stale(self):
        node = self.tor_relay()
        self.make_genesis(epoch_seconds=3)
        self.publish()
        older = self.published.read_text()
        self.tor_relay(founder=False)
        self.publish("--valid-epochs", 1)
        server = self.serve()
        node.start("--new")
        self.assertTrue(until(lambda: "directory is stale" in node.tool("status").stderr))
        self.assertRegex(node.tool("doctor").stdout, "FAIL +directory: .*stale")
        self.assertIn(b"\ndriftway_directory_stale 1\n", node.request("/metrics")[1])
        held = node.status()["directory_published_ms"]

        newer = self.published.read_text()
        node.stop(signal.SIGKILL)
        self.published.write_text(older)
        node.start()
        self.assertTrue(until(lambda: "is an older copy" in node.tool("status").stderr))
        self.assertRegex(node.tool("doctor").stdout, "FAIL +directory: .*older copy")
        self.assertEqual(node.status()["directory_published_ms"], held)

        self.published.write_text(newer)
        self.publish("--valid-epochs", 1000)
        self.assertTrue(until(lambda: "directory" not in " ".join(node.status()["troubles"])))
        self.assertIn(b"\ndriftway_directory_stale 0\n", node.request("/metrics")[1])

        server.shutdown()  # It still listens, and never answers.
        node.stop()
        node.start()
        self.assertTrue(until(lambda: (node.status().get("directory_published_ms") or 0) > held))
        node.stop()
        self.assertEqual(node.process.returncode, 0)

    def test_an_unchanged_edition_is_not_downloaded_again_and_a_new_one_keeps_to_the_rate(self):
        node = self.tor_relay()
        node.set("http_mbit", 40)
        self.make_genesis(epoch_seconds=12, first_close_in=3600)
        rows = "".join(f"{each.fingerprint},{'ab' * 32},{each.ipv4}:443\n" for each in strangers(100_000))
        (self.folder / "plain.csv").write_text("id,key,address\n" + rows)
        signing = ["--genesis", self.genesis, "--key", self.folder / "directory.key", "--out", self.published]
        run(PROGRAM, "directory", "--directory", self.folder / "plain.csv", *signing)
        server = self.serve()
        node.start("--new")
        first = need(lambda: node.status().get("directory_published_ms"), "the start")

        def sent():
            return json.loads(run("ip", "-j", "-s", "link", "show", node.name))[0]["stats64"]["tx"]["bytes"]

        asked, before = len(server.asked), sent()
        need(lambda: len(server.asked) > asked + 3, "three whole polls")
        print("bytes a poll:", (sent() - before) // (len(server.asked) - asked))
        self.assertLess(sent() - before, len(rows))

        unseen = self.folder / "unseen.csv"  # The polls that pass while an edition is signed are no part of its cost.
        unseen.write_bytes(self.published.read_bytes())
        (self.folder / "plain.csv").write_text("id,key,address\n" + rows.replace("ab" * 32, "cd" * 32, 100))
        run(PROGRAM, "directory", "--directory", self.folder / "plain.csv", *signing[:-1], unseen)
        before = sent()
        os.rename(f"{unseen}.patch", f"{self.published}.patch")
        unseen.rename(self.published)
        need(lambda: node.status()["directory_published_ms"] > first, "the patched edition")
        print("bytes for an edition with 100 new keys:", sent() - before)
        self.assertLess(sent() - before, len(rows) / 4)

        second = node.status()["directory_published_ms"]
        unseen.write_bytes(self.published.read_bytes())  # So the patch on the server is for another edition.
        run(PROGRAM, "directory", "--directory", self.folder / "plain.csv", *signing[:-1], unseen)
        unseen.rename(self.published)
        began = time.monotonic()
        self.assertTrue(until(lambda: node.status()["directory_published_ms"] > second))
        self.assertGreater(time.monotonic() - began, 0.7 * 8 * len(rows) / 40e6)

    def test_a_url_is_used_as_given_on_a_server_that_refuses_ranges(self):
        asked, published = [], self.published

        class Strict(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                asked.append(self.path)
                status = 416 if "Range" in self.headers else 200 if self.path in paths else 404
                self.send_response(status)
                self.end_headers()
                self.wfile.write(published.read_bytes() if status == 200 else b"")

        paths = {"/feed/": self.tor_relay(), "/directory.csv?token=1": self.tor_relay()}
        self.make_genesis(epoch_seconds=3, first_close_in=3600)
        self.publish("--valid-epochs", 1000)
        threading.Thread(target=http.server.HTTPServer(("10.0.0.1", 8080), Strict).serve_forever, daemon=True).start()
        for path, node in paths.items():
            node.set("directory", f"http://10.0.0.1:8080{path}")
            node.start("--new")
            first = need(lambda node=node: node.status().get("directory_published_ms"), "the start")
        self.publish("--valid-epochs", 1000)
        self.assertTrue(until(lambda: all(node.status()["directory_published_ms"] > first for node in paths.values())))
        self.assertIn("/directory.csv.patch?token=1", asked)

    def test_a_printed_directory_marks_its_end(self):
        (self.folder / "plain.csv").write_text(f"id,key,address\nada,{self.signer},192.0.2.1\n")
        self.assertRegex(
            run(PROGRAM, "directory", "--directory", self.folder / "plain.csv"), "^id,key,address\nada,.*\n\n$"
        )

    def test_a_server_that_trickles_is_named_after_an_epoch(self):
        node = self.tor_relay()
        self.make_genesis(epoch_seconds=3, first_close_in=3600)
        self.publish("--valid-epochs", 1000)
        server = self.serve()
        node.start("--new")
        held = need(lambda: node.status().get("directory_published_ms"), "the start")

        server.trickles = True
        rows = "".join(f"{each.fingerprint},{'ab' * 32},{each.ipv4}\n" for each in strangers(10_000))
        (self.folder / "plain.csv").write_text("id,key,address\n" + rows)
        signing = ["--genesis", self.genesis, "--key", self.folder / "directory.key", "--out", self.published]
        run(PROGRAM, "directory", "--directory", self.folder / "plain.csv", *signing, "--force", "--valid-epochs", 1000)
        self.assertTrue(until(lambda: "last good directory" in " ".join(node.status()["troubles"])))

        server.trickles = False
        self.assertTrue(until(lambda: node.status()["directory_published_ms"] > held))
        self.assertTrue(until(lambda: "last good directory" not in " ".join(node.status()["troubles"])))

    def test_a_pause_of_the_node_is_not_blamed_on_the_server(self):
        node = self.tor_relay()
        self.make_genesis(epoch_seconds=3, first_close_in=3600)
        self.publish("--valid-epochs", 1000)
        self.serve().trickles = True
        node.start("--new")
        need(lambda: node.status().get("directory_published_ms"), "the start")
        for sent, seconds in ((signal.SIGSTOP, 11), (signal.SIGCONT, 2)):
            node.process.send_signal(sent)
            time.sleep(seconds)
        self.assertNotIn("no whole answer", node.log.read_text())

    def test_a_first_start_that_fails_can_be_repeated_as_it_was(self):
        node = self.tor_relay()
        self.make_genesis()
        (node.folder / "genesis.bin").write_bytes(self.genesis.read_bytes())
        self.assertIn("cannot get", node.tool("node", "--new").stderr)
        self.serve()
        self.assertIn("answered 404", node.tool("node", "--new").stderr)
        self.publish()
        with node.inside(), socket.create_server(("127.0.0.1", LOCAL_PORT)):
            self.assertIn("cannot listen", node.tool("node", "--new").stderr)
        node.start("--new")
        self.assertTrue(until(lambda: node.status().get("voting")))

    def test_only_its_owner_can_bind_a_key_to_an_id(self):
        owner, other = self.tor_relay(), self.tor_relay()
        self.make_genesis()
        self.publish()
        before, router = self.listed(), self.routers[0]

        second = self.folder / "second"
        second_key = self.init(second, router, "--network", "trial")
        self.assertIn("must be its Tor fingerprint", self.request(second, other).stderr)
        header, row = (second / "request.csv").read_text().splitlines()
        endorsements = [(self.requests / each.name).read_text().split(",")[-1] for each in (owner, other)]
        rows = "".join(f"{row},{endorsement}" for endorsement in ["\n", *endorsements])
        (self.requests / "x").write_text(f"{header},endorsement\n{rows}")
        (self.requests / "y").write_text(self.request(second, owner, network="other").stdout)
        (self.requests / "z").write_bytes(b"\0junk")
        done = self.publish()
        for cause in (
            "line 2, .*nothing shows",
            "line 3, .*another request",
            "line 4, .*another relay's",
            "y, .*network other",
            "z: ",
        ):
            self.assertRegex(done.stderr, cause)
        self.assertEqual((done.returncode, self.listed()), (0, before))

        time.sleep(1)  # Endorsements are dated to the second.
        (self.requests / "a").write_text(self.request(second, owner).stdout)
        self.assertIn(f"{second_key},10.0.1.1,new-key", self.publish().stdout)

        # The maintainer is left with the owner's old request, and with none from the other.
        (self.requests / "a").unlink()
        (self.requests / other.name).write_text(header + "\n")
        self.assertEqual(self.publish().returncode, 0)
        self.assertEqual(self.listed(), before | {router.fingerprint: second_key})

    def test_a_node_that_makes_its_own_editions_is_not_swayed_by_a_site_of_requests(self):
        node, other = self.tor_relay(), self.tor_relay(founder=False)
        self.make_genesis(epoch_seconds=3)
        self.publish()
        node.set("directory", str(self.published))
        node.start("--new")
        held = need(lambda: node.status().get("directory_published_ms"), "the start")
        before = self.listed()

        # The site drops a request, asks for that relay's id, and adds a relay of its own that Tor lacks.
        site = self.folder / "site"
        site.mkdir()
        (self.requests / other.name).unlink()
        invented = self.tor_relay(founder=False)
        self.routers.pop()
        endorsed = (self.requests / invented.name).rename(site / "invented").read_text()
        self.init(self.folder / "taken", self.routers[1], "--network", "trial")
        header, row = (self.folder / "taken/request.csv").read_text().splitlines()
        (site / "taken").write_text(f"{header},endorsement\n{row},{endorsed.split(',')[-1]}")
        newcomer = self.tor_relay(founder=False)
        (self.requests / newcomer.name).rename(site / "newcomer")

        self.assertEqual(self.publish("--requests", site).returncode, 0)
        self.assertEqual(self.listed(), before | {self.routers[-1].fingerprint: mock.ANY})
        self.assertTrue(until(lambda: node.status()["directory_published_ms"] > held))
        self.assertTrue(until(lambda: "now lists 3 relays" in node.log.read_text()))

    def test_an_older_or_future_list_of_tors_makes_no_edition(self):
        for _ in range(2):
            self.tor_relay()
        self.make_genesis()
        self.publish()
        edition = self.published.read_text()
        for hours_old, cause in ((1, "had a newer one"), (-2000, "in the future")):
            done = self.publish(text=consensus(self.routers[:1], hours_old=hours_old))
            self.assertEqual((done.returncode, self.published.read_text()), (1, edition))
            self.assertIn(cause, done.stderr)

    def test_a_forged_consensus_moves_no_relay(self):
        self.tor_relay()
        self.make_genesis()
        self.publish()
        edition = self.published.read_text()
        done = self.publish("--force", text=consensus(self.routers).replace(self.routers[0].ipv4, "198.18.0.1"))
        self.assertEqual((done.returncode, self.published.read_text()), (1, edition))
        self.assertIn("forged", done.stderr)

    @known_bug("tors-signatures-are-not-checked")
    def test_a_forged_onionoo_document_moves_no_relay(self):
        self.tor_relay()
        self.make_genesis()
        self.assertEqual(self.publish(kind=onionoo).returncode, 0)
        self.publish(kind=onionoo, text=onionoo(self.routers).replace(self.routers[0].ipv4, "198.18.0.1"))
        promise("198.18.0.1" not in self.published.read_text(), "the relay was moved")

    def test_no_source_that_has_expired_is_signed_as_new(self):
        self.tor_relay()
        self.make_genesis()
        self.publish("--valid-epochs", 100)
        edition = self.published.read_text()
        again = [PROGRAM, "directory", "--directory", self.published, "--genesis", self.genesis, "--force"]
        again += ["--key", self.folder / "directory.key", "--out", self.folder / "again.csv", "--valid-epochs", 1000]
        run(*again)
        ends = [text.split("valid-until=")[1].split()[0] for text in (edition, (self.folder / "again.csv").read_text())]
        self.assertEqual(*ends)
        with self.hours_ahead(3):
            for done in (self.publish("--force"), self.publish("--force", kind=onionoo), attempt(*again)):
                self.assertEqual((done.returncode, self.published.read_text()), (1, edition))
                self.assertIn("expired at", done.stderr)

    def test_only_a_consensus_with_no_public_address_goes_unchecked(self):
        self.tor_relay()
        self.make_genesis()
        del os.environ["DRIFTWAY_TOR_AUTHORITIES"]
        private, public = (consensus([*self.routers, Router("A" * 40, at)]) for at in ("10.9.9.9", "11.9.9.9"))
        self.assertIn("from 0 of Tor's 9", self.publish(text=signed(public, authorities())).stderr)
        (self.folder / "cached-certs").unlink()
        printing = [PROGRAM, "directory", "--consensus", self.folder / "source", "--requests", self.requests]
        for text, code in ((public, 1), (private, 0)):
            for done in (self.publish(text=text), attempt(*printing, "--network", "trial")):
                self.assertEqual((done.returncode, "checked" in done.stderr), (code, True))

    def test_an_unreadable_entry_among_the_requests_is_named_and_skipped(self):
        self.tor_relay()
        self.make_genesis()
        (self.requests / "loop").symlink_to("loop")
        done = self.publish()
        self.assertRegex(done.stderr, "skipped .*loop")
        self.assertEqual(len(self.listed()), 1)

    def test_a_request_from_a_fast_clock_does_not_come_due(self):
        owner = self.tor_relay()
        self.make_genesis()
        self.init(self.folder / "abandoned", self.routers[0], "--network", "trial")
        with self.hours_ahead(8):
            (self.requests / "abandoned").write_text(self.request(self.folder / "abandoned", owner).stdout)
        refused = self.publish(text=consensus(strangers(1)))
        self.assertEqual((refused.returncode, self.published.with_name("misdated-requests.csv").exists()), (1, True))
        self.assertIn("wrong clock", self.publish().stderr)
        before = self.listed()
        with self.hours_ahead(9):
            self.assertEqual(self.publish(text=consensus(self.routers, hours_old=-9)).returncode, 0)
        self.assertEqual(self.listed(), before)
        self.published = self.published.with_name("under-a-new-key.csv")
        with self.hours_ahead(9):
            self.assertEqual(self.publish(text=consensus(self.routers, hours_old=-9)).returncode, 0)
        self.assertEqual(self.listed(), before)

    def test_a_run_under_a_slow_clock_bans_no_request(self):
        self.tor_relay()
        self.make_genesis()
        with self.hours_ahead(-5):
            self.assertEqual(self.publish(text=consensus(self.routers, hours_old=0)).returncode, 1)
        self.assertEqual(self.publish().stdout.count("added"), 1)

    def test_both_formats_give_one_directory_and_no_part_of_either_passes_for_it(self):
        for _ in range(4):
            self.tor_relay()
        self.make_genesis()
        ours, self.routers = self.routers, strangers(9996) + self.routers
        for kind in (consensus, onionoo):
            self.published.unlink(missing_ok=True)
            whole = kind(self.routers)
            issued = signed if kind is consensus else str
            misspelt = issued(whole.replace("198.18.3.255", "198.18.3.256"))
            done = self.publish(kind=kind, text=misspelt.replace("\n", "\r\n"))
            self.assertRegex(done.stderr, r"skipped .*source, (line|relay) \d+: .*198.18.3.256")
            self.assertEqual(list(self.listed()), sorted(router.fingerprint for router in ours))
            for saved in ("\ufeff" + whole, whole.rstrip(), "\n" + issued(whole.replace("\n", " \t\n\n"))):
                done = self.publish(kind=kind, text=saved)
                self.assertEqual((done.stdout, "skipped" in done.stderr), ("id,key,address,change\n", False))
            edition = self.published.read_text()
            for text, cause in (
                (whole[: whole.index("\n", len(whole) // 2) + 1], "cut short"),
                (whole[:-3], "cut short"),
                (kind(self.routers[:-2]), "2 of the last edition's 4"),
                (kind(self.routers, hours_old=3), "expired at"),
            ):
                done = self.publish(kind=kind, text=text)
                self.assertIn(cause, done.stderr)
                self.assertEqual((done.returncode, self.published.read_text()), (1, edition))
            self.assertEqual(self.publish("--force", kind=kind, text=kind(ours[:1])).stdout.count("removed"), 3)


if __name__ == "__main__":
    unittest.main()
