"""The package in a real Firefox, of which Tor Browser is one. .ci/stage shows how to run it."""

import os
import queue
import signal
import subprocess
import sys
import unittest
import urllib.parse
from gzip import compress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from known_bugs import known_bug, promise  # noqa: E402
from mirrors import MirrorsTest  # noqa: E402
from network import PATIENCE_S, ROOT  # noqa: E402

DIST = ROOT / "out/npm/node_modules/driftway-audit/dist"
PAGE = """<script type="module">
import { open } from "./browser.js";
Date.now = () => %d;
const checkpoint = await (await fetch("/checkpoint")).arrayBuffer();
for (const [state, from] of Object.entries(%r)) {
  const client = await open(checkpoint, { state, from });
  const outcome = await client.refresh().then(() => client.choose({ country: "DE" }).pick().country, String);
  await fetch("/outcome?" + encodeURIComponent(outcome));
}
</script>"""


class Firefox(MirrorsTest):
    def mirror_in_gzips(self, layers):
        def answer(asked):
            body = self.file(asked.path.replace("latest", str(self.last)))
            for _ in range(layers):
                body = compress(body)
            asked.reply(body, "Access-Control-Allow-Origin: *", *["Content-Encoding: gzip"] * layers)

        return self.serve(answer)

    def outcomes(self, **mirrors):
        told = queue.Queue()

        def site(asked):
            path, _, query = asked.path.partition("?")
            if path == "/outcome":
                told.put(urllib.parse.unquote(query))
            if path.endswith(".js"):
                asked.reply((DIST / path[1:]).read_bytes(), "Content-Type: text/javascript")
            elif path == "/":
                asked.reply((PAGE % (1000 * (self.closed_at + 2), mirrors)).encode(), "Content-Type: text/html")
            else:
                asked.reply(self.genesis.read_bytes() * (path == "/checkpoint"))

        home = self.folder / "firefox"
        home.mkdir()
        command = ["firefox-esr", "--headless", "--no-remote", "--profile", home, self.serve(site)]
        with subprocess.Popen(command, env={"PATH": os.defpath, "HOME": str(home)}, start_new_session=True) as browser:
            try:
                return [told.get(timeout=PATIENCE_S) for _ in mirrors]
            finally:
                os.killpg(browser.pid, signal.SIGKILL)

    @known_bug("firefox-undoes-stacked-gzip")
    def test_it_picks_a_relay_and_undoes_no_stacked_codings(self):
        plain, stacked = self.outcomes(plain=self.mirror_in_gzips(0), stacked=self.mirror_in_gzips(2))
        self.assertEqual(plain, "DE")
        promise(stacked != "DE", "it has undone two layers, and so would undo the four that take an hour")


if __name__ == "__main__":
    unittest.main(defaultTest="Firefox")
