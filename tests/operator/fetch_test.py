"""How fetch and checkpoint reach their sources, whom they believe, and what fetch keeps between runs."""

import gzip
import http.server
import os
import socket
import socketserver
import struct
import threading
import time
import unittest
from unittest import mock

from operators import PATIENCE_S, PUBLIC_PORT, OperatorTest, attempt, failure, run

IN_OFFICE_AT = 57  # Its offset in a checkpoint (docs/formats.md).


class Socks(socketserver.StreamRequestHandler):
    """A SOCKS5 proxy that notes whom it is asked for, and connects to `node` whoever that is."""

    asked: list[str]
    node: tuple[str, int]

    def handle(self) -> None:
        self.rfile.read(self.rfile.read(2)[1])
        self.wfile.write(b"\5\0")
        is_name = self.rfile.read(4)[3] == 3
        host = self.rfile.read(self.rfile.read(1)[0]).decode() if is_name else socket.inet_ntoa(self.rfile.read(4))
        self.rfile.read(2)
        self.asked.append(host)
        self.wfile.write(b"\5\0\0\1" + bytes(6))
        request = b"".join(iter(self.rfile.readline, b"\r\n"))
        with socket.create_connection(self.node) as node:
            node.sendall(request + b"Connection: close\r\n\r\n")
            self.wfile.write(node.makefile("rb").read())


class Fetch(OperatorTest):
    def serve(self, handler: type[socketserver.BaseRequestHandler]) -> str:
        server = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_address[1]}"

    def mirror(self, status: int, headers: dict[str, str], page: bytes = b"") -> str:
        node = self.node

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(page or gzip.compress(node.request(self.path)[1]))

        return "http://" + self.serve(Handler)

    def test_with_a_live_network(self) -> None:
        founders = self.found("ada", "ben", "cy")
        for founder in founders:
            founder.start("--new")
        self.node = founders[0]
        self.mirror_hosts = {founder.public_url.removeprefix("http://").partition(":")[0] for founder in founders}
        for founder in founders:
            founder.wait_for("/v1/status", lambda status: status["last_complete"])
        self.fetch = ["fetch", "--checkpoint", self.genesis, "--no-state", "--all"]
        self.renew = ["checkpoint", "--out", self.folder / "checkpoint", "--genesis"]
        self.askers = ([*self.fetch, "--from"], [*self.renew, self.genesis, "--node"])
        sources = (self.finds_mirrors, self.takes_gzip, self.names_a_page, self.names_a_move, self.uses_proxies)
        for part in (
            *sources,
            self.shows_no_password,
            self.refuses_a_rollback_by_default,
            self.returns_after_two_months,
        ):
            with self.subTest(part.__name__):
                part()

    def finds_mirrors(self) -> None:
        done = attempt(*self.fetch)
        self.assertIn(b"\nada,", done.stdout, done.stderr)
        self.assertIn(b"refresh next at 2", done.stderr)

    def takes_gzip(self) -> None:
        zipping = self.mirror(200, {"Content-Encoding": "gzip"})
        self.assertIn(b"\nada,", run(*self.fetch, "--from", zipping))
        self.assertIn(b"good until", run(*self.renew, self.genesis, "--node", zipping))

    def names_a_page(self) -> None:
        page = self.mirror(200, {}, b"\n<!DOCTYPE html><title>Log in</title>")
        for asker in self.askers:
            self.assertIn("is a web page", failure(*asker, page))

    def names_a_move(self) -> None:
        moved = self.mirror(301, {"Location": self.node.public_url})
        for source in (moved, moved.removeprefix("http://")):
            for asker in self.askers:
                self.assertIn(f'has moved to "{self.node.public_url}"', failure(*asker, source))

    def shows_no_password(self) -> None:
        node = self.node.public_url.removeprefix("http://")
        page, moved = self.mirror(200, {}, b"{}"), self.mirror(301, {"Location": "http://reader:secret@127.0.0.1:1"})
        hosts = [source.removeprefix("http://") for source in (page, moved, self.mirror(500, {}), "127.0.0.1:1")]
        sources = [f"http://reader:secret@{host}" for host in hosts] + ["reader:secret@127.0.0.1:1"]
        commands = [
            *self.askers,
            [*self.fetch, "--from", self.node.public_url, "--proxy"],
            [*self.fetch, "--form"],
            ["fetch", "--checkpoint"],
            ["status", "--node"],
            ["explain", "ada", "--node"],
            ["doctor", "--config", self.node.config, "--node"],
            ["export", "--genesis", self.genesis, "--out", self.folder / "export", "--node"],
        ]
        for command in commands:
            for source in [*sources, "http://127.0.0.1:secret/#@127.0.0.1:1"]:
                done = attempt(*command, source)
                self.assertNotIn(b"secret", done.stdout + done.stderr)
        self.assertIn(b"\nada,", run(*self.fetch, "--from", f"http://reader:secret@{node}"))

    def socks(self, asked: list[str]) -> str:
        return self.serve(type("Proxy", (Socks,), {"asked": asked, "node": (self.node.address, PUBLIC_PORT)}))

    def refuses_a_rollback_by_default(self) -> None:
        old = self.node.json("/v1/status")["last_complete"]
        replay = self.mirror(200, {}, self.node.request(f"/v1/epochs/{old}/bundle")[1])
        self.node.wait_for("/v1/status", lambda status: status["last_complete"] > old)
        fetch = ["fetch", "--checkpoint", self.genesis, "--all", "--from"]
        with mock.patch.dict(os.environ, {"HOME": str(self.folder), "XDG_STATE_HOME": ""}):
            run(*fetch, self.node.public_url)
            self.assertIn(f"it offers epoch {old} in place of".encode(), attempt(*fetch, replay).stderr)
            (state,) = (self.folder / ".local/state/driftway-audit").iterdir()
            state.write_bytes(b"damaged")
            self.takes_only_the_current_verdict(fetch, replay)
            self.assertTrue(state.read_bytes().startswith(b"driftckp"))
        with mock.patch.dict(os.environ, {"XDG_STATE_HOME": str(self.genesis)}):  # No folder can be made there.
            for source in (replay, self.node.public_url):
                self.assertIn("the state cannot be saved", failure(*fetch, source))

    def takes_only_the_current_verdict(self, fetch: list[object], replay: str) -> None:
        self.assertEqual(attempt(*fetch, replay).stdout, b"")
        deadline = time.monotonic() + PATIENCE_S
        while (done := attempt(*fetch, self.node.public_url)).returncode != 0:  # Between a close and its seal.
            self.assertIn(b"may be a rollback", done.stderr)
            self.assertLess(time.monotonic(), deadline)
        self.assertIn(b"\nada,", done.stdout)

    def returns_after_two_months(self) -> None:
        fresh, old = self.folder / "checkpoint", self.folder / "old"
        run(*self.renew, self.genesis, "--node", self.node.public_url)
        aged = bytearray(fresh.read_bytes())
        struct.pack_into("<q", aged, IN_OFFICE_AT, int(time.time() - 60 * 86_400) * 1000)
        old.write_bytes(aged)
        self.assertIn("Get a new one", failure("fetch", "--state", old))
        self.assertIn(b"good until", run(*self.renew, old, "--node", self.node.public_url))

        asked: list[str] = []
        renew = [*self.renew, old, "--proxy", self.socks(asked), "--node"]
        for strangers in (["a.onion"], ["a.onion", "b.onion", "A.onion.:81"], ["a.test", "b.test", "c.test"]):
            self.assertIn("at least 3 nodes", failure(*renew, *strangers))
        self.assertIn("at least 3 nodes", failure(*renew, self.node.public_url))
        self.assertEqual(asked, [])
        deadline = time.monotonic() + PATIENCE_S
        while (done := attempt(*renew, "a.onion", "b.onion", "c.onion")).returncode != 0:
            self.assertIn(b"just taken over", done.stderr)
            self.assertLess(time.monotonic(), deadline)
        self.assertIn(b"the word of a.onion and b.onion and c.onion", done.stderr)
        self.assertEqual(set(asked), {"a.onion", "b.onion", "c.onion"} | self.mirror_hosts)
        self.assertIn(b"\nada,", run("fetch", "--checkpoint", fresh, "--state", old, "--all"))

    def uses_proxies(self) -> None:
        asked: list[str] = []
        proxy = self.socks(asked)

        def hosts_proxied(*options: str, **environment: str) -> set[str]:
            asked.clear()
            with mock.patch.dict(os.environ, environment, clear=True):
                attempt(*self.fetch, *options)
            return set(asked)

        # libcurl resolves names under "localhost" by itself.
        name, variable = "mirror.localhost", f"socks5h://{proxy}"
        named = ["--from", self.mirror(404, {}).replace("127.0.0.1", name)]
        self.assertEqual(hosts_proxied(*named, all_proxy=variable, no_proxy=name), set())
        self.assertEqual(hosts_proxied(*named, all_proxy=variable), {name})
        self.assertEqual(hosts_proxied("--from", self.node.public_url, all_proxy=variable), set())
        self.assertEqual(hosts_proxied(*named, "--proxy", proxy, no_proxy="*"), {name})
        self.assertTrue(hosts_proxied("--proxy", variable) & {each.address for each in self.operators})
        self.assertIn(b"\nada,", run(*self.fetch, "--proxy", variable))
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            down = ["--proxy", f"127.0.0.1:{closed.getsockname()[1]}"]
            for asker in self.askers:
                self.assertIn("cannot connect to the proxy", failure(*asker, self.node.public_url, *down))
        self.assertIn("--proxy", failure(*self.fetch, "--proxy", ""))


if __name__ == "__main__":
    unittest.main()
