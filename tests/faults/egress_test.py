"""Traffic goes only where the user chose. Each command runs on a machine of its own, whose line is watched."""

import contextlib
import http.server
import os
import select
import socket
import socketserver
import ssl
import sys
import threading
import unittest

from network import PEER_PORT, PROGRAM, PROGRAMS, PUBLIC_PORT, ROOT, NetworkTest, attempt, need, run

ONION = "a" * 56 + ".onion"
HERE = "10.0.0.1"
PROXY_PORT, WEB_PORT = 9050, 8080
SOCKS, TUNNEL = f"socks5://{HERE}:{PROXY_PORT}", f"http://{HERE}:{PROXY_PORT}"
EVERY_PROTOCOL, IPV4, TCP = 3, 0x800, 6
FOLLOWER = """
import sys, driftway_audit
checkpoint, proxy, ca_file, *sources = sys.argv[1:]
follower = driftway_audit.Follower(
    checkpoint, no_state=True, sources=sources or None, proxy=proxy or None, ca_file=ca_file or None
)
follower.wait()
follower.snapshot()
"""
C_CLIENT = """
import sys, time
from ctypes import *
library, checkpoint, ca_file, *sources = (word.encode() for word in sys.argv[1:])
c, trusted = CDLL(library.decode()), open(checkpoint, "rb").read()
class Bytes(Structure): _fields_ = [("data", c_char_p), ("size", c_size_t)]
c.driftway_new.restype, c.driftway_error.restype = c_void_p, c_char_p
client, named = c_void_p(c.driftway_new()), (c_char_p * len(sources))(*sources)
assert c.driftway_load(client, Bytes(trusted, len(trusted))) == c.driftway_set_ca_file(client, ca_file or None) == 0
if c.driftway_refresh(client, named, c_size_t(len(named)), None, None, c_int64(int(time.time()))) != 0:
    sys.exit(c.driftway_error(client).decode())
"""


class Proxy(socketserver.BaseRequestHandler):
    """SOCKS5, or HTTP as Tor speaks it: it hangs up on anything but CONNECT. It knows the names in `server.hosts`."""

    def handle(self):
        near = self.request
        if (asked := near.recv(4096)).startswith(b"\5"):
            near.sendall(b"\5\0")
            asked = near.recv(300)
            host = socket.inet_ntoa(asked[4:8]) if asked[3] == 1 else asked[5:-2].decode()
            port, success = int.from_bytes(asked[-2:], "big"), b"\5\0\0\1" + bytes(6)
        elif asked.startswith(b"CONNECT "):
            host, port = asked.split()[1].decode().split(":")
            success = b"HTTP/1.0 200 OK\r\n\r\n"
        else:
            return
        address = self.server.hosts.get(host, host), int(port)
        with contextlib.suppress(OSError), socket.create_connection(address) as far:
            near.sendall(success)
            while data := (ready := select.select([near, far], [], [])[0][0]).recv(65536):
                (far if ready is near else near).sendall(data)


class EgressTest(NetworkTest):
    def setUp(self):
        super().setUp()
        self.user = self.machine(relays=0)
        (self.folder / "resolv.conf").write_text(f"nameserver {HERE}\n")
        run("mount", "--bind", self.folder / "resolv.conf", "/etc/resolv.conf")
        self.proxy = self.start(socketserver.ThreadingTCPServer((HERE, PROXY_PORT), Proxy))
        self.proxy.hosts = {}
        run("cmake", "--install", PROGRAMS, "--component", "python", "--prefix", self.folder)
        os.environ["PYTHONPATH"] = str(self.folder)

    def start(self, server):
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return server

    def web_server(self, answer, port=WEB_PORT):
        """`answer` maps a path to the file."""

        def handle(exchange):
            exchange.rfile.read(int(exchange.headers.get("Content-Length", 0)))
            body = answer(exchange.path)
            exchange.wfile.write(b"HTTP/1.0 200 -\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

        handler = type("Handler", (http.server.BaseHTTPRequestHandler,), {"do_GET": handle, "do_POST": handle})
        return http.server.ThreadingHTTPServer((HERE, port), handler)

    def watched(self, *command, **environment):
        """Returns the run, and each address and port to which it opened a connection or sent a datagram."""
        with self.user.inside(), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            line.bind(("eth0", EVERY_PROTOCOL))
            line.settimeout(0.02)
            dialled, ended = set(), threading.Event()

            def listen():
                while True:
                    try:
                        packet, (_, protocol, direction, *_) = line.recvfrom(40)
                    except TimeoutError:
                        if ended.is_set():
                            return
                        continue
                    if (
                        direction == socket.PACKET_OUTGOING
                        and protocol == IPV4
                        and (packet[9] != TCP or packet[33] == 2)
                    ):
                        dialled.add((socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24], "big")))

            (listener := threading.Thread(target=listen)).start()
            done = attempt(*command, env=os.environ | environment, cwd=self.folder)
            ended.set()
            listener.join()
        return done, dialled

    def follower(self, *sources, proxy="", ca_file=""):
        return [sys.executable, "-B", "-c", FOLLOWER, self.genesis, proxy, ca_file, *sources]

    def c_client(self, *sources, ca_file=""):
        return [sys.executable, "-c", C_CLIENT, PROGRAMS / "libdriftway-audit.so.0", self.genesis, ca_file, *sources]

    def commands(self, *nodes, old_epoch=1):
        """One of each kind that takes --proxy."""
        genesis, asked = self.genesis, [word for node in nodes for word in ("--node", node)]
        sources = [word for node in nodes for word in ("--from", node)]
        webhook = ["--webhook", f"http://hook.test:{WEB_PORT}/", "--state", "watched"]
        return [
            ["fetch", "--checkpoint", genesis, "--no-state", "--all", "--diagnostics", "--from", *nodes],
            ["checkpoint", "--genesis", genesis, "--out", "checkpoint", *asked],
            ["watch", "n2r0", "--once", "--checkpoint", genesis, *webhook, *sources],
            ["watch", "--test", *webhook, *sources],
            ["explain", "n2r0", *asked],
            ["preview", "--lat", 50.1, "--lon", 8.7, *asked],
            ["history", "epochs", "--format", "csv", *asked],
            ["history", "round-trips", "--epoch", old_epoch, *asked],
            ["export", "--genesis", genesis, "--epoch", old_epoch, "--out", "exported", *asked[-2:]],
            ["recompute", "--genesis", genesis, "--epoch", old_epoch, "--format", "summary", *asked[-2:]],
        ]

    def found(self, nodes, relays=1):
        founders = [self.machine(relays) for _ in range(nodes)]
        self.make_genesis("--valid-epochs", 100, epoch_seconds=3)
        for founder in founders:
            founder.start("--new")
        return founders

    def test_every_command_dials_only_the_proxy_however_that_was_named(self):
        keeper, *other_keepers = self.found(13)  # A node drops an epoch once twelve others keep it.
        node = self.machine(relays=0)
        node.set("recent_epochs", 2)
        node.set("public_http", node.url.removeprefix("http://"))
        node.set("monitor_http", "0.0.0.0:7403")
        node.start("--new")
        need(lambda: node.status().get("counters", {}).get("epochs_dropped", 0) >= 2, "the node to drop epochs")
        counted_in = node.epoch()  # The counter runs ahead of the disk.
        need(lambda: node.epoch() > counted_in, "the next epoch")
        self.assertEqual(node.request("/v1/epochs/1/block")[0], 404)
        self.proxy.hosts = {"node.test": node.addresses[0], ONION: node.addresses[0], "hook.test": HERE}
        self.start(self.web_server(lambda _: b""))

        for host, proxy, environment in (
            ("node.test", SOCKS, {"no_proxy": "*", "http_proxy": "http://10.0.0.9"}),
            ("node.test", TUNNEL, {}),
            ("node.test", "", {"https_proxy": SOCKS}),
            ("node.test", "", {"HTTP_PROXY": TUNNEL, "http_proxy": ""}),
            ("node.test", "", {"Socks_Proxy": f"{HERE}:{PROXY_PORT}"}),
            (ONION, "", {"ALL_PROXY": SOCKS, "no_proxy": "*"}),
        ):
            url, option = f"http://{host}:{PUBLIC_PORT}", ["--proxy", proxy] if proxy else []
            commands = self.commands(url)
            if host != ONION:
                commands += [["fetch", "--checkpoint", self.genesis], ["explain", "n2r0", "--checkpoint", self.genesis]]
            if not proxy:
                commands.append(["status", "--node", f"http://{host}:7403"])
            for command in [*([PROGRAM, *words, *option] for words in commands), self.follower(url, proxy=proxy)]:
                with self.subTest(command=command[1:], environment=environment):
                    done, dialled = self.watched(*command, **environment)
                    self.assertEqual((done.returncode, dialled), (0, {(HERE, PROXY_PORT)}), done.stderr)

        # A keeper that passes off another epoch costs only its turn.
        self.start(self.web_server(lambda path: keeper.request(path.replace("/1/", "/2/"))[1], PUBLIC_PORT))
        export = [PROGRAM, *self.commands(node.url)[-2], "--proxy", SOCKS]
        self.proxy.hosts |= {each.addresses[0]: HERE for each in (keeper, *other_keepers)}
        self.assertEqual(self.watched(*export)[0].stderr.count("is not the sealed one"), 13)
        del self.proxy.hosts[keeper.addresses[0]]
        self.assertEqual(self.watched(*export)[0].returncode, 0)

        # The line shows direct connections and name lookups, if there are any.
        self.assertGreater(len(self.watched(PROGRAM, *self.commands(node.url)[-1])[1]), 1)
        self.assertIn((HERE, 53), self.watched(PROGRAM, "explain", "n2r0", "--node", "node.test")[1])

    def test_nothing_is_sent_if_a_proxy_was_meant_and_cannot_be_used(self):
        self.machine()
        self.make_genesis()
        plain = f"http://{HERE}:{WEB_PORT}"
        for nodes, environment, cause in (
            ([plain, f"http://{ONION}"], {}, "needs Tor"),
            ([plain], {"https_proxy": "tor://127.0.0.1:9050"}, "https_proxy names"),
            ([plain], {"ALL_PROXY": " "}, "ALL_PROXY names"),
            ([plain], {"all_proxy": f"socks5h://{ONION}"}, "all_proxy names"),
            ([plain], {"HTTPS_PROXY": "socks5://user:secret@127.0.0.1:9"}, "the proxy that HTTPS_PROXY names"),
        ):
            libraries = [self.follower(*nodes), self.c_client(*nodes)]
            for command in [*([PROGRAM, *words] for words in self.commands(*nodes)), *libraries]:
                with self.subTest(command=command[1:], environment=environment):
                    done, dialled = self.watched(*command, **environment)
                    said = done.stdout + done.stderr
                    self.assertEqual((done.returncode, dialled), (1, set()), said)
                    self.assertIn(cause, said)
                    self.assertNotIn("secret", said)
        for url, environment in ((plain, {"all_proxy": SOCKS}), (f"http://{ONION}", {})):
            done, dialled = self.watched(ROOT / "examples/verify.py", self.genesis, url, **environment)
            self.assertEqual(("a proxy seems to be meant" in done.stderr, dialled), (True, set()), done.stderr)

    def test_no_peer_port_is_dialled_around_a_proxy(self):
        first, *others = self.found(4)
        need(lambda: first.latest() >= 1, "a verdict")
        for each in (first, *others):
            each.stop()
        words = ["doctor", "--config", first.config]
        done, dialled = self.watched(PROGRAM, *words, all_proxy=SOCKS)
        self.assertEqual(dialled, set())
        self.assertIn("would go around the proxy that all_proxy names", done.stdout + done.stderr)
        self.assertTrue(self.watched(PROGRAM, *words, all_proxy=SOCKS, no_proxy="*")[1])

    def test_restart_asks_no_relay_around_a_proxy(self):
        first, *others = self.found(5)
        need(lambda: first.latest() >= 1, "a verdict")
        for each in others[:2]:
            each.stop()
        need(lambda: first.status()["restart"]["stalled"], "the stall")
        self.start(self.web_server(lambda path: first.request(path)[1]))
        proposal = self.folder / "restart.txt"
        command = [PROGRAM, "restart", "--node", f"http://{HERE}:{WEB_PORT}", "--out", proposal]
        done, dialled = self.watched(*command, all_proxy=SOCKS)
        self.assertEqual((done.returncode, dialled, proposal.exists()), (1, {(HERE, PROXY_PORT)}, False), done.stderr)
        self.assertIn("would go around the proxy that all_proxy names", done.stderr)
        done, dialled = self.watched(*command, all_proxy=SOCKS, no_proxy="*")
        self.assertEqual((done.returncode, (first.addresses[0], PEER_PORT) in dialled), (0, True), done.stderr)

    def test_the_directory_is_downloaded_through_the_proxy(self):
        node, edition, key = self.machine(), self.folder / "edition.csv", self.folder / "directory.key"
        self.make_genesis()
        node.set("genesis", str(self.genesis))
        node.set("directory", f"http://maintainer.test:{WEB_PORT}/directory.csv")
        node.set("directory_key", run(PROGRAM, "keygen", key).strip())
        signing = ["--genesis", self.genesis, "--key", key, "--out", edition]
        run(PROGRAM, "directory", "--directory", node.folder / "directory.csv", *signing)
        self.proxy.hosts = {"maintainer.test": HERE}
        self.start(self.web_server(lambda _: edition.read_bytes()))
        done, dialled = self.watched(PROGRAM, "doctor", "--config", node.config, HTTPS_PROXY=TUNNEL)
        self.assertRegex(done.stdout, "ok +directory")
        self.assertEqual(dialled, {(HERE, PROXY_PORT)})

    def test_a_private_certificate_authority_can_be_named(self):
        node = self.found(4)[0]
        need(lambda: node.latest() >= 1, "a verdict")
        pem, der, key = (self.folder / name for name in ("ca.pem", "ca.der", "key"))
        subject = ["-subj", "/CN=ca", "-addext", f"subjectAltName=IP:{HERE}", "-nodes", "-keyout", key, "-out", pem]
        run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", *subject)
        run("openssl", "x509", "-in", pem, "-outform", "der", "-out", der)
        server, context = self.web_server(lambda path: node.request(path)[1]), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(pem, key)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        self.start(server)
        url = f"https://{HERE}:{WEB_PORT}"
        for words in (["fetch", "--checkpoint", self.genesis, "--all", "--from"], ["explain", "n2r0", "--node"]):
            command = [PROGRAM, *words, url]
            self.assertIn("certificate", self.watched(*command)[0].stderr)
            self.assertIn("no certificate in PEM form", self.watched(*command, "--ca-file", der)[0].stderr)
            self.assertEqual(self.watched(*command, "--ca-file", pem, "--proxy", TUNNEL)[0].returncode, 0)
            self.assertEqual(self.watched(*command, SSL_CERT_FILE=str(pem))[0].returncode, 0)
        for library in (self.follower, self.c_client):
            self.assertEqual(self.watched(*library(url))[0].returncode, 1)
            self.assertEqual(self.watched(*library(url, ca_file=pem))[0].returncode, 0)


if __name__ == "__main__":
    unittest.main()
