"""One table of cases, which every way to be a client must pass alike. .ci/stage shows how to run it.

Each interface is a program that takes CHECKPOINT COUNTRY URL..., keeps CHECKPOINT.state, and prints the relays' ids.
What needs no I/O is in tests/vectors/client, which all of them run too.
"""

import os
import shutil
import socket
import struct
import sys
import time
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from apps_test import statically_linked  # noqa: E402
from bad_mirrors_test import stacked_gzip  # noqa: E402
from mirrors import MirrorsTest  # noqa: E402
from network import PATIENCE_S, PROGRAM, PROGRAMS, ROOT, attempt, run, until  # noqa: E402

BEYOND_LOOPBACK, NO_SUCH_PROXY = "10.0.0.1", "127.0.0.1:9"
OTHER_NETWORKS_STATE = ROOT / "tests/vectors/client/b2e7c58a.bin"
COMMAND = """checkpoint=$1 country=$2 && shift 2
exec "$0" fetch --checkpoint "$checkpoint" --state "$checkpoint.state" --country "$country" --format ids --from "$@"
"""
PYTHON = """
import sys
from driftway_audit import Follower
checkpoint, country, *sources = sys.argv[1:]
with Follower(checkpoint, state=f"{checkpoint}.state", sources=sources) as follower:
    follower.wait()
    print(*(relay.id for relay in follower.snapshot().choose(country=country)), sep="\\n")
"""


def running_curls():
    """In this test's own namespaces. One whose parent has gone stays a zombie, since the test reaps no orphans."""
    states = (path.read_text() for path in Path("/proc").glob("[0-9]*/stat"))
    return [state for state in states if "(curl)" in state and "(curl) Z" not in state]


class Interfaces(MirrorsTest):
    def programs(self):
        example, shared = ROOT / "examples/verified_relays.c", self.folder / "shared"
        run(
            "cc",
            "-I",
            ROOT / "src/capi",
            example,
            PROGRAMS / "libdriftway-audit.so.0",
            f"-Wl,-rpath,{PROGRAMS}",
            "-o",
            shared,
        )
        run("cmake", "--install", PROGRAMS, "--component", "python", "--prefix", self.folder / "site")
        self.environment["PYTHONPATH"] = str(self.folder / "site")
        return {
            "command": ["sh", "-c", COMMAND, PROGRAM],
            "shared library": [shared],
            "static library": [statically_linked(self, example)],
            "Python": [sys.executable, "-B", "-c", PYTHON],
            "Node": ["node", ROOT / "out/npm/list-relays.js"],
            "Rust": [ROOT / "out/crate/list_relays"],
        }

    def hostile_mirrors(self):
        def coded(header, layers, body):
            return self.serve(lambda asked: asked.reply(body, f"{header}: {', '.join(['gzip'] * layers)}"))

        def resets(asked):
            asked.wfile.write(b"HTTP/1.1 200 OK\r\n" + b"Content-Encoding: gzip\r\n" * 6 + b"\r\n" + bytes(20_000))
            time.sleep(0.2)
            asked.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(asked.connection.detach())

        def endless(head):
            def answer(asked):
                asked.wfile.write(b"HTTP/1.1 200 OK\r\n" + head)
                while True:
                    asked.wfile.write(b"X: y\r\n" * 10_000)

            return self.serve(answer)

        return {
            "stacked gzip": coded("Content-Encoding", 4, stacked_gzip()),
            "stacked gzip in transfer": coded("Transfer-Encoding", 4, stacked_gzip()),
            "six codings": coded("Content-Encoding", 6, bytes(20_000)),
            "six codings and a reset": self.serve(resets),
            "endless headers": endless(b""),
            "an endless body": endless(b"\r\n"),
            "silence": self.serve(lambda _: time.sleep(PATIENCE_S)),
        }

    def cases(self):
        """Each has the sources, the variables, the state at the start, and whether the relays are listed."""

        def watched(asked):
            self.asked.append(asked.path)
            asked.reply(self.file(asked.path.replace("latest", str(self.last))))

        far, gone = self.serve(watched, BEYOND_LOOPBACK), "127.0.0.1:1"
        moved = self.serve(lambda asked: asked.reply(b"", f"Location: {far}{asked.path}", status=302))
        own = self.folder / "own.state"
        self.audit("fetch", "--checkpoint", self.genesis, "--state", own, "--from", self.honest)
        return {
            **{name: ([url, self.honest], {}, None, True) for name, url in self.hostile_mirrors().items()},
            **{
                name: ([far], {name: NO_SUCH_PROXY}, None, False)
                for name in ("https_proxy", "ALL_PROXY", "Socks5h_Proxy")
            },
            "another program's proxy": ([far], {"RSYNC_PROXY": NO_SUCH_PROXY}, None, True),
            "no_proxy": ([far], {"all_proxy": NO_SUCH_PROXY, "no_proxy": "*"}, None, True),
            "loopback beside a proxy": ([self.honest], {"all_proxy": NO_SUCH_PROXY}, None, True),
            "an onion with no proxy": (["http://mirror.onion", far], {}, None, False),
            "a redirect to plain HTTP": ([moved], {}, None, False),
            "the command's state": ([gone], {}, own.read_bytes(), True),
            "a damaged state": ([far], {}, own.read_bytes()[:-1], False),
            "a new launch": ([self.honest], {}, OTHER_NETWORKS_STATE.read_bytes(), True),
        }

    def check(self, program, folder, sources, variables, state, lists):
        folder.mkdir()
        checkpoint, kept, self.asked = folder / "checkpoint", folder / "checkpoint.state", []
        shutil.copy(self.genesis, checkpoint)
        if state:
            kept.write_bytes(state)

        def listed(*urls):
            done = attempt(*program, checkpoint, "DE", *urls, env=self.environment | variables, timeout=PATIENCE_S)
            self.assertEqual(done.returncode, 0 if lists else 1, done.stderr)
            self.assertNotIn("Unhandled", done.stderr)
            return [line.split("\t")[0] for line in done.stdout.splitlines()]

        if lists:
            self.assertEqual(listed(*sources), self.expected)
            self.assertEqual(listed("127.0.0.1:1"), self.expected, "from its state alone")
        else:
            self.assertFalse(set(listed(*sources)) & set(self.expected))
            self.assertEqual(self.asked, [])
        if state and (not lists or state == OTHER_NETWORKS_STATE.read_bytes()):
            self.assertEqual(kept.read_bytes(), state)
        self.assertTrue(until(lambda: not running_curls(), 10))

    def test_every_case_on_every_interface(self):
        wanted = [
            "--checkpoint",
            self.genesis,
            "--no-state",
            "--from",
            self.honest,
            "--country",
            "DE",
            "--format",
            "ids",
        ]
        self.expected = self.audit("fetch", *wanted).stdout.split()
        self.assertGreater(len(self.expected), 2)
        cases = self.cases()
        for place, (interface, program) in enumerate(self.programs().items()):
            for number, (name, case) in enumerate(cases.items()):
                with self.subTest(interface=interface, case=name):
                    self.check(program, self.folder / f"run-{place}-{number}", *case)


if __name__ == "__main__":
    unittest.main(defaultTest="Interfaces")
