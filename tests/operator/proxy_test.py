"""The nginx configuration of docs/mirrors.md, in front of a live node."""

import http.client
import http.server
import re
import shutil
import socket
import subprocess
import threading
import time
import unittest
from collections import Counter

from operators import DOCS, PATIENCE_S, Operator, OperatorTest, attempt

NGINX = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")
PROXY_PORT = 17403
REFRESH_INTERVAL_S = 8  # Two of the test's epochs.
REQUESTS = 300


@unittest.skipUnless(NGINX, "it needs nginx")
class Proxy(OperatorTest):
    def test_a_cache_carries_the_load_and_cannot_pass_off_an_old_verdict(self) -> None:
        founders = self.found("ada", "ben", "cy", valid_epochs=4)
        for founder in founders:
            founder.start("--new")
        self.node = founders[0]
        self.start_proxy(self.node, self.node.public_url)
        self.node.wait_for("/v1/status", lambda status: status["last_complete"])
        self.repeats_do_not_reach_the_node()
        self.an_error_is_not_kept()
        self.follow_two_handovers()
        for founder in founders:
            founder.stop()
        self.outlive_the_last_verdict()

    def test_a_cache_does_not_hide_that_its_node_has_not_caught_up(self) -> None:
        statuses = [200, 503]

        class Node(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(statuses.pop(0))
                self.send_header("Cache-Control", "max-age=1")
                self.end_headers()

        upstream = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Node))
        threading.Thread(target=upstream.serve_forever, daemon=True).start()
        self.addCleanup(upstream.shutdown)
        self.node = self.found("ada", "ben", "cy")[0]
        self.start_proxy(self.node, f"http://127.0.0.1:{upstream.server_port}")
        while statuses:
            answer = self.ask("/v1/epochs/latest/update")
            time.sleep(0.2)
        self.assertEqual(answer.status, 503)

    def start_proxy(self, node: Operator, upstream: str) -> None:
        (recipe,) = re.findall(r"(?s)```nginx\n(.*?)```", (DOCS / "mirrors.md").read_text())
        recipe = recipe.replace("/var/cache/nginx", "cache").replace("http://127.0.0.1:7401", upstream)
        listen = f"listen {node.address}:{PROXY_PORT}"
        recipe = recipe.replace("listen 80", listen).replace("listen [::]:80;", "")
        recipe += f"server {{ {listen} default_server; return 404; }}"  # As Debian's default site.
        temporary = "".join(f"{kind}_temp_path temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.folder / "nginx.conf").write_text(
            "daemon off; master_process off; user root; pid pid; events {}"
            f"http {{ access_log off; add_header Cache $upstream_cache_status; {temporary} {recipe} }}"
        )
        proxy = self.enterContext(subprocess.Popen([str(NGINX), "-p", self.folder, "-e", "log", "-c", "nginx.conf"]))
        self.addCleanup(proxy.terminate)
        while proxy.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex((node.address, PROXY_PORT)) == 0:
                    return
            time.sleep(0.05)
        self.fail((self.folder / "log").read_text())

    def ask(self, path: str) -> http.client.HTTPResponse:
        return self.node.request(path, port=PROXY_PORT)[0]

    def fetch(self) -> subprocess.CompletedProcess[bytes]:
        source = f"{self.node.address}:{PROXY_PORT}"
        return attempt("fetch", "--checkpoint", self.genesis, "--state", self.folder / "state", "--from", source)

    def repeats_do_not_reach_the_node(self) -> None:
        last = self.node.json("/v1/status")["last_complete"]
        numbered = Counter(self.ask(f"/v1/epochs/{last}/bundle").headers["Cache"] for _ in range(REQUESTS))
        self.assertEqual(numbered, {"MISS": 1, "HIT": REQUESTS - 1})
        started = time.monotonic()
        latest = Counter(self.ask("/v1/epochs/latest/refresh/1").headers["Cache"] for _ in range(REQUESTS))
        self.assertLessEqual(REQUESTS - latest["HIT"], 2 + time.monotonic() - started, "more than one a second")

    def an_error_is_not_kept(self) -> None:
        epoch = self.node.json("/v1/status")["epoch"] + 1
        self.assertEqual(self.ask(f"/v1/epochs/{epoch}/bundle").status, 404)
        self.node.wait_for(f"/v1/epochs/{epoch}", lambda answer: answer["final"])
        self.assertEqual(self.ask(f"/v1/epochs/{epoch}/bundle").status, 200)

    def follow_two_handovers(self) -> None:
        wanted = self.node.json("/v1/status")["last_complete"] + 4
        deadline, held = time.monotonic() + PATIENCE_S, 0
        while held < wanted:
            self.assertLess(time.monotonic(), deadline)
            if found := re.search(rb"epoch (\d+), closed", self.fetch().stderr):
                self.assertGreaterEqual(int(found[1]), held)
                held = int(found[1])
            time.sleep(0.2)

    def outlive_the_last_verdict(self) -> None:
        stopped = time.monotonic()
        while True:
            waited_s = time.monotonic() - stopped
            self.assertLess(waited_s, PATIENCE_S)
            done = self.fetch()
            if done.returncode != 0:
                break
            if waited_s > REFRESH_INTERVAL_S:
                self.assertIn(b"passed over", done.stderr)
            time.sleep(0.5)
        self.assertEqual(done.stdout, b"")
        self.assertIn(b"expired", done.stderr)
        self.assertEqual(self.ask("/v1/epochs/latest/refresh/1").headers["Cache"], "STALE")


if __name__ == "__main__":
    unittest.main()
