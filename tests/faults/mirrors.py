"""Clients, and mirrors of any kind, over the log and the client's files that the release with rule version 4 left."""

import contextlib
import http.server
import json
import os
import re
import struct
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from network import PROGRAM, PROGRAMS, ROOT, NetworkTest, attempt, need, run

CLOSED_AT = 1 + 32 + 4 + 32 + 1 + 32  # Its offset in a bundle (docs/formats.md).
IN_OFFICE_AT = 57  # Its offset in a checkpoint.
DAY_S = 86_400
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


class Exchange(http.server.BaseHTTPRequestHandler):
    def reply(self, body: bytes, *headers: str, status: int = 200) -> None:
        head = [f"HTTP/1.1 {status} -", "Connection: close", f"Content-Length: {len(body)}", *headers, "", ""]
        self.wfile.write("\r\n".join(head).encode() + body)


class MirrorsTest(NetworkTest):
    """One node serves the stored epochs up to `last`. The clients' clock stands still, just after that one's close."""

    def setUp(self) -> None:
        super().setUp()
        # libfaketime names its shared memory by process id, and other tests have the same ids.
        run("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        run("tar", "-C", self.folder, "--no-same-owner", "-xf", ROOT / "tests/released/rule4.tar.xz")
        settings = self.folder / "node-0/node.toml"
        settings.write_text(re.sub(r'"/tmp/[^"]*/node-\d/', '"', settings.read_text()))
        self.genesis = self.folder / "node-0/genesis"
        self.node_url = "http://" + re.findall(r'local_http = \["(.*)"', settings.read_text())[0]
        ended = json.loads((self.folder / "ended.txt").read_text())
        self.last: int = ended["epoch"]
        shift = self.folder / "node-clock"
        shift.write_bytes(struct.pack("q", round((ended["time"] - time.time()) * 1e9)))
        back_then = {"LD_PRELOAD": str(PROGRAMS / "libdriftway_clock_shift.so"), "CLOCK_SHIFT_FILE": str(shift)}
        self.node = node = subprocess.Popen([PROGRAM, "node", "--config", settings], env=os.environ | back_then)
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)

        bundle = need(lambda: self.file(f"/v1/epochs/{self.last}/bundle"), "the node")
        self.closed_at: float = struct.unpack_from("<q", bundle, CLOSED_AT)[0] / 1000
        earlier = self.file(f"/v1/epochs/{self.last - 1}/bundle")
        self.epoch_s: float = self.closed_at - struct.unpack_from("<q", earlier, CLOSED_AT)[0] / 1000
        self.clock = self.folder / "clock"
        self.set_clock(2)
        self.environment = os.environ | {
            "LD_PRELOAD": str(FAKETIME),
            "FAKETIME_TIMESTAMP_FILE": str(self.clock),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",  # Or setting the clock would look like a change to every file.
            "TZ": "UTC",
        }
        self.honest = self.mirror(self.last)

    def set_clock(self, seconds_after_close: float) -> None:
        draft = self.folder / "clock.draft"
        draft.write_text(time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(self.closed_at + seconds_after_close)))
        draft.rename(self.clock)

    def file(self, path: str) -> bytes:
        with contextlib.suppress(OSError), urllib.request.urlopen(self.node_url + path, timeout=30) as response:
            return bytes(response.read())
        return b""

    def serve(self, answer: Callable[[Exchange], object], host: str = "127.0.0.1") -> str:
        def handle(exchange: Exchange) -> None:
            with contextlib.suppress(OSError):
                answer(exchange)

        handler = type("Handler", (Exchange,), {"do_GET": handle, "do_CONNECT": handle})
        self.server = http.server.ThreadingHTTPServer((host, 0), handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        return f"http://{host}:{self.server.server_port}"

    def mirror(self, epoch: int, before: Callable[[Exchange], object] = lambda _: None) -> str:
        """Its latest is `epoch`. If `before` returns anything true, it has answered."""

        def answer(exchange: Exchange) -> None:
            if not before(exchange):
                exchange.reply(self.file(exchange.path.replace("latest", str(epoch))))

        return self.serve(answer)

    def audit(self, *words: object, **environment: str) -> subprocess.CompletedProcess[str]:
        return attempt(PROGRAM, *words, env=self.environment | environment)

    def shown(self, *options: object, checkpoint: Path | None = None, **environment: str) -> int | None:
        """The epoch that fetch prints, if it succeeds."""
        done = self.audit(
            "fetch", "--format", "json", "--checkpoint", checkpoint or self.genesis, *options, **environment
        )
        print(done.stderr)
        self.assertIn(done.returncode, (0, 1))
        self.assertEqual(done.returncode == 0, bool(done.stdout))
        return int(json.loads(done.stdout)["epoch"]) if done.stdout else None

    def checkpoint_of(self, epoch: int, days_old: int = 0) -> Path:
        path = self.folder / f"checkpoint-{epoch}-{days_old}"
        later = time.strftime("%F %T", time.gmtime(self.closed_at + DAY_S))  # So that it is of that epoch's own term.
        node, state = self.mirror(epoch), path.with_suffix(".state")  # From genesis it could name the term before.
        self.audit("fetch", "--checkpoint", self.genesis, "--state", state, "--from", node, "--allow-expired", 1)
        done = self.audit("checkpoint", "--genesis", state, "--node", node, "--out", path, FAKETIME=later)
        self.assertEqual(done.returncode, 0, done.stderr)
        dated = bytearray(path.read_bytes())
        struct.pack_into("<q", dated, IN_OFFICE_AT, int(self.closed_at - days_old * DAY_S) * 1000)
        path.write_bytes(dated)
        return path
