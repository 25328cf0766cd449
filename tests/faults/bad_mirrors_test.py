"""No mirror chooses what a client spends, or where it connects."""

import contextlib
import gzip
import shutil
import ssl
import threading
import unittest
import zlib
from urllib.parse import urlsplit

from known_bugs import promise
from mirrors import MirrorsTest
from network import PATIENCE_S, PROGRAM, PROGRAMS, attempt, libc, run

MOST_MEMORY_KB = 250_000
CLONE_NEWNS = 0x20000
GZIP_HEADER = bytes([0x1F, 0x8B, 8, 0, 0, 0, 0, 0, 0, 3])


def stacked_gzip():
    """Four layers. The innermost is a header whose file name has terabytes, and so yields no byte."""

    def deflated(data):
        packer = zlib.compressobj(9, zlib.DEFLATED, -15)
        return packer.compress(data) + packer.flush(zlib.Z_FULL_FLUSH)

    first, repeated = GZIP_HEADER[:3] + b"\x08" + GZIP_HEADER[4:], b"a"
    for _ in range(3):
        first, repeated = GZIP_HEADER + deflated(first), deflated(repeated * ((4 << 20) // len(repeated)))
    return first + repeated


def count(number):
    return bytes([number & 0x7F | 0x80]) + count(number >> 7) if number >= 0x80 else bytes([number])


def lacks_refresh_files(exchange):
    return "/refresh/" in exchange.path and not exchange.reply(b"", status=404)


class BadMirrorsTest(MirrorsTest):
    def commands(self, source):
        out = ["--genesis", self.genesis, "--out", self.folder / "out", "--node", source]
        return (
            ["fetch", "--checkpoint", self.genesis, "--no-state", "--from", source],
            ["checkpoint", *out],
            ["export", *out],
        )

    def fails_in_little_memory(self, source):
        peak = self.folder / "peak"
        for command in self.commands(source):
            done = attempt("time", "-q", "-f", "%M", "-o", peak, PROGRAM, *command, env=self.environment)
            self.assertEqual(done.returncode, 1, done.stderr)
            promise(int(peak.read_text()) < MOST_MEMORY_KB, f"{command[0]} took {peak.read_text()} KB")

    def test_stacked_codings_are_refused_unread(self):
        body = stacked_gzip()
        for headers in (
            ["Content-Encoding: gzip, gzip, gzip, gzip"],
            ["content-encoding:gzip", "HTTP/1.1 200 OK: x"] * 4,
            ["Transfer-Encoding: gzip, gzip, gzip", "Content-Encoding: gzip"],
        ):
            bad = self.serve(lambda exchange, headers=headers: exchange.reply(body, *headers))
            for command in self.commands(bad):
                self.assertIn("coding that was not asked for", self.audit(*command).stderr)
            self.assertEqual(self.shown("--no-state", "--diagnostics", "--from", bad, self.honest), self.last)

    def test_trailers_are_bounded(self):
        def answer(exchange):
            exchange.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n")
            for _ in range(40):
                exchange.wfile.write(b"a:b\r\n" * 200_000)

        self.fails_in_little_memory(self.serve(answer))

    def test_a_false_count_claims_no_memory(self):
        handovers = gzip.compress(count(8_000_000) + bytes(60 << 20), 1)

        def lie(exchange):
            if "handover" in exchange.path:
                exchange.reply(handovers, "Content-Encoding: gzip")
            return "handover" in exchange.path or lacks_refresh_files(exchange)

        self.fails_in_little_memory(self.mirror(self.last, lie))

        # A statement, an empty bitmap, and the count of signatures.
        seal = gzip.compress(bytes(1 + 245 + 1) + count(20_000_000) + bytes(20 << 20), 1)
        self.fails_in_little_memory(self.serve(lambda exchange: exchange.reply(seal, "Content-Encoding: gzip")))

    def test_a_refresh_file_with_a_false_count_claims_no_memory(self):
        true = self.file(f"/v1/epochs/{self.last}/refresh/new")
        self.assertTrue(true)
        unsigned = true[1 : 1 + 245] + bytes(1 + 1 + 32)  # A statement, no seats, no commitments, and their sum.
        start = true[:1] + unsigned + bytes(2)  # No base, and nothing packed.
        for handovers in (
            count(200_000) + unsigned + bytes(55 << 20),
            count(1) + unsigned + count(50_000_000) + bytes(55 << 20),
        ):
            bomb = gzip.compress(start + handovers, 1)
            self.fails_in_little_memory(
                self.serve(lambda asked, bomb=bomb: asked.reply(bomb, "Content-Encoding: gzip"))
            )

    def test_mirrors_that_answer_together_share_one_bound_on_memory(self):
        bomb, together = gzip.compress(bytes(60 << 20)), threading.Barrier(6)

        def answer(exchange):
            with contextlib.suppress(threading.BrokenBarrierError):
                together.wait(10)
            together.abort()
            exchange.reply(bomb, "Content-Encoding: gzip")

        def peak_kb(*sources):
            fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", *sources]
            run("time", "-f", "%M", "-o", self.folder / "peak", *fetch, env=self.environment)
            return int((self.folder / "peak").read_text())

        self.assertEqual(self.shown("--from", self.mirror(self.last - 1)), self.last - 1)
        of_six, of_one = peak_kb(*(self.serve(answer) for _ in range(6))), peak_kb(self.serve(answer))
        promise(of_six < 2 * of_one, f"six mirrors took {of_six} KB, and one {of_one}")

    def test_export_does_not_follow_a_log_that_a_node_makes_up(self):
        far, asked = 4_000_000_000, []
        seal = self.file(f"/v1/epochs/{self.last}/seal")
        page = count(32) + self.file(f"/v1/epochs/{self.last}/handover")[1:] * 32

        def answer(exchange):
            asked.append(exchange.path)
            if len(asked) > 500:
                return exchange.reply(b"", status=404)
            if exchange.path.endswith("seal"):
                return exchange.reply(seal[:32] + far.to_bytes(4, "little") + seal[36:])
            true_path = exchange.path.replace(str(far), str(self.last))
            return exchange.reply(page if "handovers" in exchange.path else self.file(true_path))

        self.assertEqual(self.audit(*self.commands(self.serve(answer))[2]).returncode, 1)
        promise(len(asked) < 20, f"it made {len(asked)} requests")

    def test_takes_a_page_of_handovers_that_looks_like_text(self):
        """A full page begins with a space and the network's hash. Here handovers that nobody needs bring the hash."""
        true, last = self.file("/v1/handovers?from=0"), self.file(f"/v1/epochs/{self.last}/handover")[1:]
        page = count(32) + (b"<" * 32 + last[32:]) * (32 - true[0]) + true[1:]
        mirror = self.mirror(
            self.last, lambda asked: not asked.reply(page) if "handovers" in asked.path else lacks_refresh_files(asked)
        )
        self.assertEqual(self.shown("--no-state", "--from", mirror), self.last)

    def test_diagnostics_pass_over_a_slow_mirror_and_wait_for_a_busy_one(self):
        def drip(exchange):
            if exchange.path.endswith("verdict"):
                exchange.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                while not threading.Event().wait(0.5):
                    exchange.wfile.write(bytes(2000))

        refused = set()

        def busy_once(exchange):
            is_new = exchange.path not in refused
            refused.add(exchange.path)
            if is_new:
                exchange.reply(b"", "Retry-After: 1", status=503)
            return is_new

        for sources in ([self.mirror(self.last, busy_once)], [self.mirror(self.last, drip), self.honest]):
            self.assertEqual(self.shown("--no-state", "--diagnostics", "--from", *sources), self.last)

    def test_an_http_proxy_is_spoken_to_in_http(self):
        proxy = self.mirror(self.last, lambda exchange: setattr(exchange, "path", urlsplit(exchange.path).path))
        self.assertEqual(self.shown("--no-state", "--proxy", proxy, "--from", "http://mirror.test"), self.last)

    def test_a_redirect_from_loopback_does_not_go_around_the_proxy(self):
        reached = []
        beyond = self.serve(lambda _: None, "10.0.0.1").replace("http", "https")
        self.server.verify_request = lambda *_: reached.append(True)
        moved = self.serve(lambda exchange: exchange.reply(b"", f"Location: {beyond}", status=302))
        self.shown("--no-state", "--from", moved, https_proxy=self.serve(lambda _: None))
        promise(not reached, "it connected directly")

    def test_https_needs_only_the_bundle_of_authorities(self):
        authorities, key, certificate = self.folder / "authorities", self.folder / "key", self.folder / "certificate"
        subject = ["-subj", "/CN=mirror", "-addext", "subjectAltName=IP:127.0.0.1"]
        self.set_clock(-3600)
        request = ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate, *subject]
        run("openssl", *request, env=self.environment)
        self.set_clock(2)
        authorities.mkdir()
        shutil.copy(certificate, authorities / "ca-certificates.crt")
        self.assertEqual(libc.unshare(CLONE_NEWNS), 0)
        run("mount", "--bind", authorities, "/etc/ssl/certs")

        url = self.mirror(self.last).replace("http", "https")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, key)
        accept = self.server.get_request

        def accept_tls():
            connection, address = accept()
            connection.settimeout(PATIENCE_S)
            return tls.wrap_socket(connection, server_side=True), address

        self.server.get_request = accept_tls
        self.assertEqual(self.shown("--no-state", "--from", url), self.last)

    def test_the_library_stays_mapped_for_a_lookup_that_outlives_it(self):
        host = "import _ctypes as c, sys; c.dlclose(c.dlopen(sys.argv[1])); print(open('/proc/self/maps').read())"
        maps = run("/usr/bin/python3", "-c", host, PROGRAMS / "libdriftway-audit.so.0")
        promise("libcurl" in maps, "dlclose unmapped the code of libcurl's resolver thread")


if __name__ == "__main__":
    unittest.main()
