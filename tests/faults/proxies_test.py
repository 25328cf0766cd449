"""No name goes around a proxy, and a torrc never closes the road by which it is renewed."""

import socket
import threading
import unittest

from mirrors import MirrorsTest
from network import run

ONION = "a" * 56 + ".onion"


class ProxiesTest(MirrorsTest):
    def resolver(self):
        """Becomes this namespace's resolver, which knows no name. Returns the queries that it gets."""
        settings, queries = self.folder / "resolv.conf", []
        settings.write_text("nameserver 127.0.0.1\n")
        run("mount", "--bind", settings, "/etc/resolv.conf")
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind(("127.0.0.1", 53))

        def answer():
            while True:
                query, asker = server.recvfrom(512)
                queries.append(query)
                server.sendto(query[:2] + b"\x81\x83" + query[4:], asker)

        threading.Thread(target=answer, daemon=True).start()
        return queries

    def proxy(self):
        """Speaks SOCKS 4 and 5 as far as the request. Returns the requests that it gets."""
        server, requests = socket.create_server(("127.0.0.1", 9050)), []

        def answer():
            while True:
                with server.accept()[0] as link:
                    if (request := link.recv(512)).startswith(b"\5"):
                        link.sendall(b"\5\0")
                        request = link.recv(512)
                    requests.append(request)

        threading.Thread(target=answer, daemon=True).start()
        return requests

    def test_no_proxied_name_and_no_onion_reaches_the_resolver(self):
        queries, requests = self.resolver(), self.proxy()
        for scheme in ("socks5", "SOCKS5", "socks4", "socks"):
            proxy = f"{scheme}://127.0.0.1:9050"
            for options, environment in (
                (["http://mirror.test", "--proxy", proxy], {}),
                (["http://mirror.test"], {"http_proxy": proxy}),
                (["https://mirror.test"], {"HTTPS_PROXY": proxy}),
                ([f"http://{ONION}"], {"ALL_PROXY": proxy, "no_proxy": "*"}),
            ):
                requests.clear()
                self.shown("--from", *options, **environment)
                self.assertEqual(queries, [], (options, environment))
                self.assertIn(options[0].partition("//")[2].encode(), requests[0])
        self.assertIn("needs Tor", self.audit("fetch", "--checkpoint", self.genesis, "--from", ONION).stderr)
        self.assertEqual(queries, [])
        self.shown("--from", "http://mirror.test")
        self.assertTrue(queries)

    def test_a_mirror_sees_the_same_request_when_its_ipv6_address_goes_as_a_name(self):
        server, asked = socket.create_server(("127.0.0.1", 9050)), []

        def answer():
            """As a Tor with SafeSocks, which is also the mirror."""
            while True:
                with server.accept()[0] as link:
                    link.recv(512)
                    link.sendall(b"\5\0")
                    is_name = (target := link.recv(512))[3] == 3
                    link.sendall(b"\5" + (b"\0" if is_name else b"\2") + b"\0\1" + bytes(6))
                    if is_name:
                        asked.append((target[5:], head := link.recv(4096).decode()))
                        body = self.file(head.split()[1].replace("latest", str(self.last)))
                        link.sendall(b"HTTP/1.0 200 -\r\n\r\n" + body)

        threading.Thread(target=answer, daemon=True).start()
        proxy = {"all_proxy": "socks5h://127.0.0.1:9050", "no_proxy": "invalid"}
        for source in ("mirror.test:7001", "[2001:db8::9]:7001"):
            self.assertEqual(self.shown("--no-state", "--from", source, **proxy), self.last)
        target, head = asked[0]
        self.assertIn(
            (target.replace(b"mirror.test", b"2001:db8::9"), head.replace("mirror.test", "[2001:db8::9]")), asked
        )

    def test_no_redirect_takes_such_a_name_to_the_resolver(self):
        queries, asked = self.resolver(), []
        self.proxy()
        run("ip", "address", "add", "192.0.2.9", "dev", "lo")

        def redirect(exchange):
            asked.append(exchange.path)
            exchange.reply(b"", f"Location: https://{ONION if '//' in exchange.path else 'moved.test'}/", status=301)

        server = self.serve(redirect, "192.0.2.9")
        queries.clear()  # It has looked up its own name.
        for environment in (
            {"https_proxy": "socks5://127.0.0.1:9050", "no_proxy": "192.0.2.9"},
            {"http_proxy": server},
        ):
            asked.clear()
            self.shown("--from", server, **environment)
            self.assertEqual((bool(asked), queries), (True, []), environment)

    def test_a_torrc_is_not_fetched_through_what_may_be_the_tor_that_reads_it(self):
        requests, proxy = self.proxy(), "socks5h://127.0.0.1:9050"
        fetch = ["fetch", "--checkpoint", self.genesis, "--from", "mirror.test", "--format", "torrc"]
        for options, environment in (
            (["--proxy", proxy], {}),
            (["--proxy", "127.0.0.1:9050", "--follow", "--hop", "entry", "--out", self.folder / "out"], {}),
            (["--proxy", "http://127.0.0.1:9050", "--follow", "--out", self.folder / "out"], {}),
            (["--proxy", "socks5h://me:pw@127.0.0.1:9050", "--follow", "--out", self.folder / "out"], {}),
            ([], {"all_proxy": proxy}),
        ):
            done = self.audit(*fetch, *options, **environment)
            self.assertEqual((done.returncode, "second Tor" in done.stderr, requests), (1, True, []))
        own_node = ["fetch", "--checkpoint", self.genesis, "--from", self.honest, "--format", "torrc"]
        self.assertEqual(self.audit(*own_node, all_proxy=proxy).returncode, 0)
        self.audit(*fetch, "--proxy", proxy, "--separate-proxy")
        self.assertTrue(requests)


if __name__ == "__main__":
    unittest.main()
