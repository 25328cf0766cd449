"""Nodes that follow three maintainers, of whom one is hostile or away."""

import functools
import http.server
import json
import signal
import threading
import unittest

from network import PROGRAM, NetworkTest, attempt, need, run, until

MAINTAINERS = ["ada", "bob", "eve"]


class Files(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


class MaintainersTest(NetworkTest):
    def setUp(self):
        super().setUp()
        self.site = self.folder / "www"
        self.site.mkdir()
        self.keys = [run(PROGRAM, "keygen", self.folder / f"{name}.key").strip() for name in MAINTAINERS]
        self.urls = [f"http://10.0.0.1:8080/{name}.csv" for name in MAINTAINERS]
        server = http.server.ThreadingHTTPServer(("10.0.0.1", 8080), functools.partial(Files, directory=self.site))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)

    def follower(self, **options):
        node = self.machine(**options)
        node.set("directory", self.urls)
        node.set("directory_key", self.keys)
        return node

    def publish_directory(self):
        """No node gets a copy."""

    def rows(self):
        return [row for machine in self.machines for row in machine.directory_rows]

    def publish(self, name, rows):
        (self.folder / "rows.csv").write_text("\n".join(["id,key,address", *rows, ""]))
        signing = ["--genesis", self.genesis, "--key", self.folder / f"{name}.key", "--out", self.site / f"{name}.csv"]
        run(PROGRAM, "directory", "--directory", self.folder / "rows.csv", *signing, "--valid-epochs", 1000, "--force")

    def test_one_hostile_of_three_changes_nothing_and_two_who_agree_do(self):
        nodes = [self.follower() for _ in range(4)]
        self.make_genesis(epoch_seconds=3)
        honest = self.rows()
        for name in MAINTAINERS:
            self.publish(name, honest)
        for node in nodes:
            node.start("--new")
        need(lambda: all(node.latest() >= 1 for node in nodes), "the first verdict")

        def roster():
            verdict = json.loads(run(PROGRAM, "fetch", "--checkpoint", self.genesis, "--all", "--format", "json"))
            return sorted(relay["id"] for relay in verdict["relays"])

        # She unlists two, gives a third her own key, and lists a relay of hers, which runs and asks to join.
        intruder = self.follower(founder=False)
        intruder.set("directory", self.urls[2])
        intruder.set("directory_key", self.keys[2])
        self.publish("eve", [honest[0], f"n2r0,{self.keys[2]},10.0.2.1", *intruder.directory_rows])
        intruder.start("--new")
        epoch = nodes[0].epoch()
        need(lambda: nodes[0].latest() > epoch + 5, "six more verdicts")
        self.assertEqual(roster(), ["n1r0", "n2r0", "n3r0", "n4r0"])
        for node in nodes:
            self.assertNotIn("the directory now lists", node.log.read_text())

        (self.site / "eve.csv").write_text("junk")
        self.assertTrue(until(lambda: "eve.csv is not a signed directory" in nodes[0].log.read_text()))
        self.assertEqual([each for each in nodes[0].status()["troubles"] if "directory" in each], [])
        self.assertRegex(nodes[0].tool("doctor").stdout, "(?i)warn +directory: most of its .*eve.csv")

        self.publish("ada", self.rows())
        self.assertTrue(until(lambda: "n5r0" in roster()), "ada and eve's last good edition list it")

        (self.site / "bob.csv").write_text("junk")
        self.assertTrue(until(lambda: "bob.csv" in nodes[0].tool("status").stderr))
        self.assertRegex(nodes[0].tool("doctor").stdout, "FAIL +directory: .*bob.csv.*eve.csv")

    def test_a_first_start_needs_most_of_them_and_takes_the_rest_when_they_come(self):
        node = self.follower()
        self.make_genesis(epoch_seconds=3, first_close_in=3600)
        extra = f"extra,{self.keys[0]},10.0.9.1"
        self.publish("ada", [*self.rows(), extra])
        node.start("--new")
        need(lambda: not node.is_running(), "the refusal")
        self.assertRegex(node.log.read_text(), "bob.csv.*404.*eve.csv.*404")

        self.publish("bob", self.rows())
        node.start("--new")
        self.assertTrue(until(lambda: node.status().get("directory_published_ms")))
        self.publish("eve", [*self.rows(), extra])
        self.assertTrue(until(lambda: "now lists 2 relays" in node.log.read_text()))

        node.stop(signal.SIGKILL)
        for edition in self.site.iterdir():
            edition.unlink()
        node.start()
        self.assertTrue(until(lambda: node.status().get("directory_published_ms")), "it starts on its last good copies")

    def test_init_writes_settings_for_several(self):
        relay = ["--id", "ada", "--address", "10.0.1.1", "--country", "DE", "--lat", 50.1, "--lon", 8.7]
        pairs = [
            word
            for url, key in zip(self.urls, self.keys, strict=True)
            for word in ("--directory", url, "--directory-key", key)
        ]
        refusal = attempt(PROGRAM, "init", "--dir", self.folder / "new", "--force", *relay, *pairs[:-2])
        self.assertIn("one directory key for each", refusal.stderr)
        self.assertFalse((self.folder / "new").exists())

        node = self.machine(0)
        node.config.unlink()
        row = run(PROGRAM, "init", "--dir", node.folder, "--force", "--network", "trial", *relay, *pairs).splitlines()[
            1
        ]
        self.make_genesis(first_close_in=3600)
        (node.folder / "genesis.bin").write_bytes(self.genesis.read_bytes())
        for name in MAINTAINERS:
            self.publish(name, [row])
        self.assertRegex(node.tool("doctor").stdout, "ok +directory: 1 relays, published at .* and .* and ")


if __name__ == "__main__":
    unittest.main()
