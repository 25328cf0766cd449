"""Whatever a stranger sends is refused in little memory and time. Each kind of input has a row in one of the tables."""

import contextlib
import gzip
import http.server
import itertools
import json
import os
import re
import resource
import socket
import struct
import threading
import unittest
from pathlib import Path

import zstandard
from greedy_peer_test import HELLO, PROGRESS, frame
from known_bugs import promise
from mirrors import Exchange, MirrorsTest
from network import PATIENCE_S, PROGRAM, NetworkTest, attempt, need, run

MB = 1 << 20
MOST_MEMORY_KB = 400_000
MOST_CPU_S = 20
MOST_DATA_BYTES = 3 << 30  # So that a failure here does not take the machine with it.
STATEMENT_BYTES = 245
EPOCH_AT = 1 + 32  # In a refresh file.


def count(number):
    return bytes([number & 0x7F | 0x80]) + count(number >> 7) if number >= 0x80 else bytes([number])


def list_of(element_bytes, megabytes):
    """Blank elements, which are well formed as far as a decoder can tell."""
    elements = megabytes * MB // element_bytes
    return count(elements) + bytes(elements * element_bytes)


def filled(unit, megabytes):
    return unit * (megabytes * MB // len(unit))


def memory_kb(process, name):
    return int(re.findall(rf"{name}:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])


def attempts(megabytes):
    return bytes(4 + 32) + list_of(6, megabytes)


class CommandsTest(MirrorsTest):
    junk_was_sent = True

    def refuses(self, what, *command):
        spent = self.folder / "spent"
        measured = ["time", "-q", "-f", "%M %U %S", "-o", spent, "prlimit", f"--data={MOST_DATA_BYTES}"]
        done = attempt(*measured, PROGRAM, *command, env=self.environment)
        peak_kb, *seconds = map(float, spent.read_text().split())
        said = done.stderr.strip()[-200:]
        print(f"{what}: {peak_kb / 1000:.0f} MB, {sum(seconds):.1f} s: {said}")
        with self.subTest(what):
            self.assertTrue(self.junk_was_sent)
            promise(done.returncode == 1 and "more memory" not in said and "out of memory" not in said, said)
            promise(peak_kb < MOST_MEMORY_KB and sum(seconds) < MOST_CPU_S, f"it took {peak_kb} KB and {seconds} s")
            promise(len(done.stderr) < 5 * MB, f"it said {len(done.stderr)} bytes")
        return done.stderr

    def hostile(self, pattern, junk, others=()):
        """It is honest but for the paths that match."""
        self.junk_was_sent = False
        answers = {**dict(others), pattern: junk}
        zipped = {each: gzip.compress(body, 1) for each, body in answers.items()}

        def lie(exchange):
            found = next((each for each in zipped if re.search(each, exchange.path)), None)
            self.junk_was_sent |= found == pattern
            return found and not exchange.reply(zipped[found], "Content-Encoding: gzip")

        return self.mirror(self.last, lie)

    def test_files_from_a_mirror(self):
        fetch = ["fetch", "--checkpoint", self.genesis, "--no-state", "--from"]
        export = ["export", "--genesis", self.genesis, "--out", self.folder / "out", "--node"]
        later = bytearray(self.file(f"/v1/epochs/{self.last}/refresh/new"))
        first = 24_000
        struct.pack_into("<I", later, EPOCH_AT, first + 1)
        index = (
            count(1) + struct.pack("<I", self.last) + bytes(32) + count(1) + struct.pack("<IBBI", first, 0, 0, first)
        )
        restarted = {"/refresh/": bytes(later), "restarts/index": index, "handover": count(0)}
        front = bytes(1 + STATEMENT_BYTES + 1)  # A format, a statement and no seats.
        state = self.file(f"/v1/epochs/{self.last}/state")
        header = self.file(f"/v1/epochs/{self.last}/block")[:285]
        for command, pattern, junk, others in (
            (fetch, "/v1/", lambda: bytes(200 * MB), {}),
            (fetch, "/v1/", lambda: front + list_of(32, 59), {}),
            (fetch, r"restarts/\d", lambda: attempts(127), restarted),
            (fetch, r"restarts/\d", lambda: attempts(59), restarted),
            (fetch, "restarts/index", lambda: count(1) + attempts(59), restarted),
            (fetch, "handover", lambda: list_of(STATEMENT_BYTES + 3, 3), restarted),
            ([*fetch[:-1], "--diagnostics", "--from"], "/verdict", lambda: bytes(55) + list_of(11, 63), {}),
            (export, "/seal", lambda: bytes(STATEMENT_BYTES + 1) + list_of(64, 127), {}),
            (export, "restarts/index", lambda: count(1) + attempts(127), {}),
            (export, "/state", lambda: state[:78] + bytes(2) + list_of(90, 127), {}),
            (export, "/block", lambda: header + list_of(5, 127), {}),
            (export, "/decision|/openings", lambda: bytes(200 * MB), {}),
        ):
            self.refuses(f"{command[0]} {pattern}", *command, self.hostile(pattern, junk(), others))

    def test_requests_to_a_node(self):
        host, port = self.node_url.removeprefix("http://").split(":")
        post = b"POST /v1/reports HTTP/1.1\r\nHost: localhost\r\n"
        zipped = gzip.compress(bytes(15 * MB))
        for junk, status in (
            (b"GET /v1/status?" + filled(b"a&", 1), b"431"),
            (post + filled(b"a:b\r\n", 1), b"431"),
            (post + b"Content-Length: 4000000000\r\n\r\n" + bytes(MB), b"413"),
            (post + b"Transfer-Encoding: chunked\r\n\r\n" + filled(b"1000\r\n" + bytes(0x1000) + b"\r\n", 1), b"413"),
            (post + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(zipped) + zipped, b"400"),
        ):
            with socket.create_connection((host, int(port)), PATIENCE_S) as connection:
                with contextlib.suppress(ConnectionError):
                    connection.sendall(junk)
                self.assertEqual(connection.recv(12)[-3:], status, junk[:80])
        self.assertTrue(self.file("/v1/status"))

    def test_json_from_a_node(self):
        members = b"".join(b'"%d":0,' % name for name in range(2_000_000))
        for junk in (
            lambda: filled(b"[", 100),
            lambda: b"[" * 200_000 + b"]" * 200_000,
            lambda: b"[" + filled(b"{},", 100),
            lambda: b"[" + filled(b'"",', 100),
            lambda: b"{" + members,
        ):
            body = junk()
            node = self.hostile("/v1/", body)
            for command in (["explain", "r0"], ["history", "epochs"], ["status"]):
                self.refuses(f"{command[0]} {body[:6]}", *command, "--node", node)

    def test_files_that_strangers_wrote(self):
        path = self.folder / "junk"
        make = ["directory", "--network", "trial"]
        tor = [*make, "--requests", self.folder / "none"]
        (self.folder / "none").mkdir()
        onionoo = self.folder / "onionoo"
        onionoo.write_text('{"relays_published": "2020-01-01 00:00:00", "relays": []}')
        requests = [*make, "--onionoo", onionoo, "--requests"]
        header = b"id,key,address,request\n"
        row = b"r," + b"1" * 64 + b",192.0.2.1,00\n"
        consensus = b"network-status-version 3 microdesc\n"
        router = b"r n " + b"A" * 27 + b" 2020-01-01 00:00:00 192.0.2.1 1 0\n"
        export = bytes([2]) + bytes(32 + 4)
        for command, junk in (
            (requests, lambda: filled(b",", 60)),
            (requests, lambda: header + filled(b'"",', 60)),
            (requests, lambda: header + filled(b"a\n", 60)),
            (requests, lambda: header + filled(row, 20)),
            (requests, lambda: filled(b"a,;\t" * 16_000 + b"\n", 10)),
            ([*make, "--directory"], lambda: b"# driftway-directory 1" + filled(b" ", 45) + b"\n"),
            ([*make, "--directory"], lambda: header + filled(b"a\n", 45)),
            ([*tor, "--consensus"], lambda: consensus + filled(b"a ", 60)),
            ([*tor, "--consensus"], lambda: consensus + filled(b"r\n", 60)),
            ([*tor, "--consensus"], lambda: consensus + filled(router + b"s" + b" a" * 20_000 + b"\n", 60)),
            ([*tor, "--onionoo"], lambda: filled(b"[", 100)),
            ([*tor, "--onionoo"], lambda: b'{"relays":[' + filled(b"0,", 100)),
            ([*tor, "--onionoo"], lambda: b'{"relays":[{"or_addresses":[' + filled(b'"",', 100)),
            (["recompute", "--genesis", self.genesis, "--file"], lambda: export + list_of(248, 100)),
        ):
            path.write_bytes(body := junk())
            self.refuses(f"{command[-1]} {body[:60]}", *command, path)

    def test_every_kind_of_file_when_it_is_huge_endless_or_compressed(self):
        def file(name, content):
            (self.folder / name).write_bytes(content)
            return self.folder / name

        os.truncate(huge := file("huge", b""), 4 * MOST_DATA_BYTES)
        zeros = bytes(500 * MB)
        packed = [file("gzip", gzip.compress(zeros, 1)), file("zstd", zstandard.compress(zeros))]
        onionoo = file("onionoo", b'{"relays_published": "2020-01-01 00:00:00", "relays": []}')
        (self.folder / "none").mkdir()
        config, out = self.folder / "node-0/node.toml", ["--out", self.folder / "out"]
        fetch = ["fetch", "--from", self.honest]
        trusting = [*fetch, "--checkpoint", self.genesis, "--no-state"]
        directory = ["directory", "--network", "trial"]
        tor = [*directory, "--requests", self.folder / "none"]
        found = ["genesis", "--network", "trial", "--seed", "1" * 64, *out, self.folder / "none"]
        exports = (
            ["recompute", "--genesis", self.genesis, "--file"],
            ["explain", "relay-00000", "--checkpoint", self.genesis, "--file"],
            [*found, "--old-genesis", self.genesis, "--standing-from"],
        )
        for command in (
            *exports,
            [*fetch, "--no-state", "--checkpoint"],
            ["checkpoint", "--node", self.honest, *out, "--genesis"],
            ["recompute", "--node", self.node_url, "--genesis"],
            ["export", "--node", self.node_url, *out, "--genesis"],
            ["restart", "--config", config],
            [*directory, "--directory"],
            [*directory, "--onionoo", onionoo, "--requests"],
            [*tor, "--onionoo"],
            [*tor, "--consensus"],
            [*trusting, "--consensus"],
            [*trusting, "--groups"],
            ["status", "--config"],
            ["status", "--fleet"],
        ):
            # An export may be longer than the cap, so a stream is read too far to fit it.
            for junk in (huge, *packed) if command in exports else (huge, *packed, Path("/dev/zero")):
                self.assertIn(str(junk), self.refuses(f"{command[0]} {command[-1]} {junk.name}", *command, junk))

    def test_messages_from_a_peer(self):
        settings = (self.folder / "node-0/node.toml").read_text()
        host, port = re.findall(r'peer_listen = \["(.*):(\d+)"', settings)[0]
        network = bytes.fromhex(json.loads(self.file("/v1/status"))["network"])
        bomb = zstandard.compress(bytes(1000 * MB))
        ends = [count(size) + bytes(MB - 400) for size in (MB - 400, (MB - 400) // 8, 1 << 40)]
        ends.append(count(len(bomb)) + bomb)
        for kind, front, end in itertools.product(range(50), (0, 4, 8, 32, 36), ends):
            hello = HELLO + b"\x02" + network + os.urandom(40) + b"\x00"
            junk = bytes([kind]) + bytes(front) + end
            with socket.create_connection((host, int(port)), PATIENCE_S) as link, contextlib.suppress(ConnectionError):
                link.sendall(frame(hello) + frame(PROGRESS + bytes(15)) + frame(junk) + struct.pack("<I", 1 << 31))
                while link.recv(MB):  # The last length is over the limit, so the node must hang up.
                    pass
        counters = json.loads(self.file("/v1/status"))["counters"]
        print(counters, memory_kb(self.node, "VmHWM"))
        self.assertGreater(counters["invalid_messages"], 100)
        promise(memory_kb(self.node, "VmHWM") < MOST_MEMORY_KB, "it took too much memory")


class DirectoryServerTest(NetworkTest):
    def test_no_answer_of_one_server_ends_or_fills_a_node(self):
        node, *others = [self.machine() for _ in range(4)]
        self.make_genesis()
        editions, keys = {}, []
        for name in "abc":
            keys.append(run(PROGRAM, "keygen", self.folder / name).strip())
            signing = ["--genesis", self.genesis, "--key", self.folder / name, "--out", self.folder / f"{name}.csv"]
            run(PROGRAM, "directory", "--directory", node.folder / "directory.csv", *signing)
            editions[f"/{name}"] = (self.folder / f"{name}.csv").read_bytes()
        signed_line = editions.pop("/c").split(b"\n")[0] + b"\n"
        served = {"junk": gzip.compress(b""), "times": 0}

        def answer(exchange):
            exchange.close_connection = True
            if exchange.path in editions:
                return exchange.reply(editions[exchange.path])
            served["times"] += 1
            return exchange.reply(served["junk"], "Content-Encoding: gzip")

        server = http.server.ThreadingHTTPServer(("10.0.0.1", 8080), type("Handler", (Exchange,), {"do_GET": answer}))
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node.set("directory", [f"http://10.0.0.1:8080/{name}" for name in "abc"])
        node.set("directory_key", keys)
        for each in (node, *others):
            each.start("--new")
        need(lambda: node.latest() >= 1, "the first verdict")

        def outlives(junk):
            served.update(junk=gzip.compress(junk, 1), times=0)
            need(lambda: served["times"] > 2 or not node.is_running(), "two downloads")
            promise(node.is_running(), f"{junk[:30]} ended the node")

        resource.prlimit(node.process.pid, resource.RLIMIT_DATA, (MOST_DATA_BYTES, MOST_DATA_BYTES))
        for junk in (
            b"# driftway-directory 1" + filled(b" ", 45) + b"\n",
            filled(b",", 200),
            signed_line + filled(b",", 45),
            signed_line + filled(b"\n", 200),
        ):
            outlives(junk)
            promise(memory_kb(node.process, "VmHWM") < MOST_MEMORY_KB, f"it took {memory_kb(node.process, 'VmHWM')} KB")

        epoch = node.latest()
        need(lambda: node.latest() > epoch, "another verdict")

        # Now there is no room even for a copy of a size that is allowed. The log stands, so nothing else needs any.
        for other in others:
            other.stop()
        outlives(b"")
        room = memory_kb(node.process, "VmData") * 1024 + 80 * MB
        resource.prlimit(node.process.pid, resource.RLIMIT_DATA, (room, room))
        outlives(signed_line + filled(b",", 45))


if __name__ == "__main__":
    unittest.main()
