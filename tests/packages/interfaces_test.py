"""One table of cases, which every way to be a client must pass alike. .ci/stage shows how to run it.

What needs no I/O is in tests/vectors/client, which all of them run too. A restart is in restarted_test.py.
"""

import functools
import os
import shutil
import socket
import struct
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from bad_mirrors_test import stacked_gzip  # noqa: E402
from interfaces import BROWSER, programs  # noqa: E402
from mirrors import DAY_S, MirrorsTest  # noqa: E402
from network import PATIENCE_S, ROOT, attempt, until  # noqa: E402

BEYOND_LOOPBACK, NO_SUCH_PROXY, GONE = "10.0.0.1", "127.0.0.1:9", "127.0.0.1:1"
OTHER_NETWORKS_STATE = ROOT / "tests/vectors/client/b2e7c58a.bin"
ONION_CASE = "an onion with no proxy"


def running_curls():
    """In this test's own namespaces. One whose parent has gone stays a zombie, since the test reaps no orphans."""
    states = (path.read_text() for path in Path("/proc").glob("[0-9]*/stat"))
    return [state for state in states if "(curl)" in state and "(curl) Z" not in state]


def with_wrong_bit(data):
    middle = len(data) // 2
    return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :]


class Interfaces(MirrorsTest):
    def setUp(self):
        super().setUp()
        wanted = ["--checkpoint", self.genesis, "--no-state", "--country", "DE", "--format", "ids"]
        self.expected = self.audit("fetch", *wanted, "--from", self.honest).stdout.split()
        self.assertGreater(len(self.expected), 2)
        self.only_last_is_valid = 5.5 * self.epoch_s

    def ids_from(self, urls, status, variables):
        done = attempt(*self.program, self.checkpoint, "DE", *urls, env=self.environment | variables)
        self.assertEqual(done.returncode, status, done.stderr)
        self.assertNotIn("Unhandled", done.stderr)
        return [line.split("\t")[0] for line in done.stdout.splitlines()]

    def lists(self, *urls, **variables):
        self.assertEqual(self.ids_from(urls, 0, variables), self.expected)

    def refuses(self, *urls, **variables):
        self.assertFalse(set(self.ids_from(urls, 1, variables)) & set(self.expected))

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

        def with_ranges(asked):
            body = self.file(asked.path.replace("latest", str(self.last)))
            whole = f"Content-Range: bytes 0-{len(body) - 1}/{len(body)}"
            asked.reply(body, whole, status=206) if body and "Range" in asked.headers else asked.reply(body)

        far = self.serve(watched, BEYOND_LOOPBACK)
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
            ONION_CASE: (["http://mirror.onion", far], {}, None, False),
            "a redirect to plain HTTP": ([moved], {}, None, False),
            "a mirror that serves ranges": ([self.serve(with_ranges)], {}, None, True),
            "the command's state": ([GONE], {}, own.read_bytes(), True),
            "a damaged state": ([far], {}, own.read_bytes()[:-1], False),
            "a state with one wrong bit": ([far], {}, with_wrong_bit(own.read_bytes()), False),
            "an empty state": ([far], {}, b"", False),
            "a new launch": ([self.honest], {}, OTHER_NETWORKS_STATE.read_bytes(), True),
        }

    def check(self, sources, variables, state, lists):
        kept, self.asked = self.checkpoint.with_suffix(".state"), []
        if state is not None:
            kept.write_bytes(state)
        if lists:
            self.lists(*sources, **variables)
            self.lists(GONE, **variables)  # From its state alone.
        else:
            self.refuses(*sources, **variables)
            self.assertEqual(self.asked, [])
        if state is not None and (not lists or state == OTHER_NETWORKS_STATE.read_bytes()):
            self.assertEqual(kept.read_bytes(), state)
        self.assertTrue(until(lambda: not running_curls(), 10))

    def clock_jumps_ahead_and_is_mended(self):
        self.lists(self.honest)
        for days in (1, 400):
            self.set_clock(days * DAY_S)
            self.refuses(self.honest)
        self.set_clock(2)
        self.lists(GONE)

    def clock_is_behind_and_is_mended(self):
        self.set_clock(-DAY_S)
        self.refuses(self.honest)
        self.set_clock(2)
        self.lists(self.honest)
        self.set_clock(-DAY_S)
        self.refuses(GONE)

    def clock_is_set_back_in_a_download(self):
        self.lists(self.mirror(self.last, lambda _: self.set_clock(-300)))

    def verdict_expires_in_a_suspend(self):
        """A machine that sleeps moves its calendar's clock, and not its steady one."""
        self.refuses(self.mirror(self.last, lambda _: self.set_clock(DAY_S)))

    def answer_is_from_before_a_suspend(self):
        unsent = [self.file(f"/v1/epochs/{self.last - 1}/bundle")]

        def answer_late(exchange):
            if not unsent or not exchange.path.endswith("/bundle"):
                return False
            self.set_clock(self.only_last_is_valid)
            return not exchange.reply(unsent.pop())

        self.set_clock(2 - self.epoch_s)
        self.lists(self.mirror(self.last, answer_late))

    def mirror_offers_an_older_verdict(self):
        self.lists(self.honest)
        self.set_clock(2 * self.epoch_s)
        self.lists(self.mirror(self.last - 1))
        self.set_clock(self.only_last_is_valid)
        self.lists(GONE)

    def slower_run_shares_the_state(self):
        """It gets an older verdict once a quicker run has saved the last, unless it makes that one wait."""
        holds_lock = self.interface.endswith("library")  # As the example in C does for its whole run.
        with ThreadPoolExecutor(1) as pool:
            quicker = []

            def let_other_pass(_):
                if not quicker:
                    quicker.append(pool.submit(self.lists, self.honest))
                    wait(quicker, 1 if holds_lock else None)

            self.ids_from([self.mirror(self.last - 1, let_other_pass)], 0, {})
            quicker[0].result()
        self.set_clock(self.only_last_is_valid)
        self.lists(GONE)

    def state_is_a_link_to_lasting_storage(self):
        link, lasting = self.checkpoint.with_suffix(".state"), self.checkpoint.with_name("lasting")
        if self.interface.endswith("library"):  # The example in C follows only a link to a file that exists.
            self.audit("fetch", "--checkpoint", self.genesis, "--state", lasting, "--from", self.honest)
        link.symlink_to(lasting.name)
        self.lists(self.honest)
        lasting.chmod(0o640)
        self.lists(self.honest)
        self.assertEqual((link.is_symlink(), lasting.stat().st_mode & 0o777), (True, 0o640))

    def state_is_where_modes_and_owners_cannot_be_set(self):
        calls, program = "/^f?ch(mod|own)", self.program
        self.program = ["strace", "-f", "-o", os.devnull, f"--trace={calls}", f"--inject={calls}:error=EPERM", *program]
        try:
            self.lists(self.honest)
            self.lists(self.honest)
        finally:
            self.program = program

    def test_every_case_on_every_interface(self):
        cases = self.cases()
        plays = {name: functools.partial(self.check, *case) for name, case in cases.items()}
        for story in (
            self.clock_jumps_ahead_and_is_mended,
            self.clock_is_behind_and_is_mended,
            self.clock_is_set_back_in_a_download,
            self.verdict_expires_in_a_suspend,
            self.answer_is_from_before_a_suspend,
            self.mirror_offers_an_older_verdict,
            self.slower_run_shares_the_state,
            self.state_is_a_link_to_lasting_storage,
            self.state_is_where_modes_and_owners_cannot_be_set,
        ):
            plays[story.__name__] = story
        # A browser takes the proxy that its user has set, and each run has a browser of its own.
        not_in_browser = {name for name, (_, variables, *_) in cases.items() if variables}
        not_in_browser |= {ONION_CASE, self.slower_run_shares_the_state.__name__}
        not_in_browser |= {name for name in plays if name.startswith("state_is_")}

        for place, (interface, program) in enumerate(programs(self).items()):
            self.interface, self.program = interface, program
            for number, (name, play) in enumerate(plays.items()):
                if self.interface == BROWSER and name in not_in_browser:
                    continue
                self.checkpoint = self.folder / f"run-{place}-{number}/checkpoint"
                self.checkpoint.parent.mkdir()
                shutil.copy(self.genesis, self.checkpoint)
                self.set_clock(2)
                with self.subTest(interface=self.interface, case=name):
                    play()


if __name__ == "__main__":
    unittest.main(defaultTest="Interfaces")
