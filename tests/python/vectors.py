"""Runs tests/vectors/client/cases.txt through the Python package. Its clock must be libfaketime's, from a file."""

import http.server
import os
import shutil
import tempfile
import threading
import time
import unittest
from pathlib import Path

from driftway_audit import DriftwayError, Follower

VECTORS = Path(__file__).resolve().parents[1] / "vectors/client"
PINNED_PORT = 7499
served: dict[str, str] = {}


class Mirror(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path not in served:
            return self.send_error(404)
        self.send_response(200)
        self.end_headers()
        return self.wfile.write((VECTORS / served[self.path]).read_bytes())


def outcome(work):
    try:
        return 0, work()
    except DriftwayError as error:
        return error.code, None


def refreshed(settings):
    with Follower(sources=f"127.0.0.1:{PINNED_PORT}", **settings) as follower:
        follower.wait()
        return follower.snapshot()


class Vectors(unittest.TestCase):
    def test_every_case(self):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", PINNED_PORT), Mirror)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        _, *cases = (VECTORS / "cases.txt").read_text().split("\ncase ")
        self.assertGreater(len(cases), 15)
        for name, *lines in map(str.splitlines, cases):
            with self.subTest(name), tempfile.TemporaryDirectory() as folder:
                served.clear()
                self.settings = {"state": Path(folder, "state")}
                for verb, *words in map(str.split, lines):
                    getattr(self, f"do_{verb}")(*words)

    def do_load(self, name):
        self.settings["checkpoint"] = VECTORS / name

    def do_resume(self, name):
        shutil.copy(VECTORS / name, self.settings["state"])

    def do_now(self, seconds):
        Path(os.environ["FAKETIME_TIMESTAMP_FILE"]).write_text(time.strftime("%F %T", time.gmtime(int(seconds))))

    def do_set(self, *pairs):
        self.settings.update(pair.split("=") for pair in pairs)

    def do_serve(self, path, name):
        served[path] = name

    def do_refresh(self, code):
        got, self.snapshot = outcome(lambda: refreshed(self.settings))
        self.assertEqual(got, int(code))

    def do_choose(self, code, *pairs):
        got, self.choice = outcome(lambda: self.snapshot.choose(**dict(pair.split("=") for pair in pairs)))
        self.assertEqual(got, int(code))
        self.unseen = [(relay.id, f"{relay.weight:.6f}") for relay in self.choice or []]

    def do_relay(self, *row):
        self.assertEqual(self.unseen.pop(0), row)

    def do_pick(self, entropy, relay):
        self.assertEqual((self.unseen, self.choice.pick(bytes.fromhex(entropy)).id), ([], relay))

    def do_expired_for(self, seconds):
        self.assertEqual(self.choice.expired_for.total_seconds(), int(seconds))

    def do_restarted_at_epoch(self, epoch):
        self.assertEqual(self.choice.restarted_at_epoch, int(epoch))


unittest.main()
