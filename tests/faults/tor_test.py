"""Real Tors, on a private network, keep each hop of each kind of circuit among the relays of a fragment."""

import contextlib
import csv
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from known_bugs import known_bug, promise
from mirrors import MirrorsTest
from network import PROGRAM, need, until
from private_tor import PrivateTor

STREAMS = 8
ONION_PURPOSES = {"HS_CLIENT_REND", "HS_SERVICE_INTRO", "HS_SERVICE_REND"}  # These stay open, so they must be seen.
# Tor makes no circuit for these by adding a hop to a spare one.
NEVER_EXTENDED = ("GENERAL", "CONFLUX", "HS_CLIENT_REND", "HS_SERVICE_INTRO")


def restricted(hop, purpose, path):
    """A circuit of one hop only fetches Tor's directory. Those for onion services have no exit."""
    if len(path) == 1 or (hop == "exit" and not purpose.startswith(("GENERAL", "CONFLUX"))):
        return []
    middles = path[1:-1] if purpose.startswith(NEVER_EXTENDED) else path[1:2]
    return {"entry": path[:1], "middle": middles, "exit": path[-1:]}[hop]


@unittest.skipUnless(shutil.which("tor"), "its package starts a service, so `make test` does not install it")
class TorTest(MirrorsTest):
    def setUp(self):
        super().setUp()
        addresses = sorted({row["address"] for row in csv.DictReader(self.fetch().stdout.splitlines())})
        self.network = PrivateTor(self.folder, addresses * 3)
        self.addCleanup(self.network.stop)
        self.port = int(self.honest.rpartition(":")[2])

    def fetch(self, *options):
        return self.audit("fetch", "--checkpoint", self.genesis, "--from", self.honest, "--any-evidence", *options)

    def write_fragment(self, name, hop, *choice):
        return self.fetch("--format", "torrc", "--hop", hop, "--out", self.folder / f"{name}.conf", *choice).returncode

    def tor_with(self, name, hop, *choice, settings=""):
        """Returns it, and the fingerprints of the routers that its fragment allows."""
        self.assertEqual(self.write_fragment(name, hop, *choice), 0)
        names = (self.folder / f"{name}.conf").read_text().split()[-1].replace("$", "").split(",")
        listed = {each for each, address in self.network.address_of.items() if each in names or address in names}
        self.assertLessEqual(len(listed), len(self.network.address_of) / 2)
        return self.network.client(name, f"{settings}%include {self.folder / name}.conf\n"), listed

    def service(self, name):
        return f"HiddenServiceDir {self.folder / name}.onion\nHiddenServicePort {self.port}\n"

    def onion_of(self, name):
        path = self.folder / f"{name}.onion/hostname"
        return need(lambda: path.exists() and path.read_text().strip(), "the onion's name")

    def check(self, name, hop, tor, listed):
        """It visits its own onion service, and so builds both halves of each such circuit."""
        streams = [(host, str(user)) for user, host in enumerate(["127.0.0.1", self.onion_of(name)] * STREAMS)]
        circuits = set()
        for host, user in streams:
            tor.reach(host, self.port, user)
            circuits |= tor.circuits()
        self.assertLessEqual(ONION_PURPOSES, {purpose for purpose, _ in circuits})
        for purpose, path in circuits:
            self.assertFalse(hop == "exit" and purpose.startswith("CONFLUX"), "its exit could outlive a reload")
            self.assertLessEqual(set(restricted(hop, purpose, path)), listed, f"{name}: {purpose} over {path}")

        self.write_fragment(name, hop, "--country", "SG")
        tor.process.send_signal(signal.SIGHUP)
        need(lambda: "F" * 40 in tor.ask("GETINFO config-text"), f"{name} to reload")
        stopped = streams[:1] if hop == "exit" else streams[:2]
        self.assertFalse(any(tor.reaches(host, self.port, user, 3) for host, user in stopped), name)

    def test_each_hop_keeps_to_its_list_and_a_refusal_carries_nothing(self):
        shutil.copy(self.network.consensus.with_name("cached-certs"), self.folder)
        self.environment["DRIFTWAY_TOR_AUTHORITIES"] = ",".join(re.findall(r"v3ident=(\w+)", self.network.shared))
        self.assertEqual(self.fetch("--consensus", self.network.consensus.with_name("cached-consensus")).returncode, 0)
        consensus = ["--consensus", shutil.copy(self.network.consensus, self.folder / "consensus")]
        cases = [(hop, hop, "--country", "NL") for hop in ("entry", "middle", "exit")]
        cases += [
            ("routers", "middle", "--country", "NL", *consensus),
            ("lone", "entry", "--country", "CH", *consensus),
        ]
        tors = [(*case[:2], *self.tor_with(*case, settings=self.service(case[0]))) for case in cases]
        with ThreadPoolExecutor(len(tors)) as pool:
            list(pool.map(lambda each: self.check(*each), tors))

    def test_a_follower_behind_the_tor_that_it_restricts_recovers_and_lets_nobody_else_out(self):
        out, unix_port, latest = self.folder / "exits.conf", self.folder / "socks", [self.last - 1]
        out.write_text("")
        ports = f"SocksPort unix:{unix_port} WorldWritable\nSocksPort [::1]:9000\n"
        tor = self.network.client("own", f"{ports}SocksPolicy accept 127.0.0.1\n%include {out}\n")
        tor.reach("127.0.0.1", self.port, "")
        mirror = self.serve(lambda asked: asked.reply(self.file(asked.path.replace("latest", str(latest[0])))))
        command = [
            PROGRAM,
            "fetch",
            "--follow",
            "--checkpoint",
            self.genesis,
            "--from",
            mirror,
            "--any-evidence",
            "--no-state",
        ]
        command += ["--proxy", f"localhost:{tor.socks_port}", "--country", "NL", "--format", "torrc", "--out", out]
        follower = subprocess.Popen([*command, "--hook", f"kill -HUP {tor.process.pid}"], env=self.environment)
        self.addCleanup(follower.wait)
        self.addCleanup(follower.kill)
        need(lambda: "Epoch" in out.read_text(), "the first list", 240)

        site = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        site.setblocking(False)

        def leave_streams_waiting():
            for family, port in (
                (socket.AF_INET, ("127.0.0.1", tor.socks_port)),
                (socket.AF_INET6, ("::1", 9000)),
                (socket.AF_UNIX, str(unix_port)),
            ):
                stream = self.enterContext(socket.socket(family))
                with contextlib.suppress(ConnectionError):
                    stream.connect(port)
                    stream.sendall(b"\4\1" + struct.pack(">H", site.getsockname()[1]) + b"\x7f\0\0\1\0")

        def tor_has(line):
            return line in tor.ask("GETINFO config-text")

        need(lambda: tor_has("ExitNodes 127."), "Tor to take the list")
        tor.ask(f"SETCONF ExitNodes={'A' * 40}")  # So that these still wait for a circuit at the refusal.
        leave_streams_waiting()
        self.set_clock(5.5 * self.epoch_s)  # Only the last verdict is still valid.
        need(lambda: tor_has("F" * 40), "the refusal")
        leave_streams_waiting()
        need(lambda: tor_has("SocksTimeout"), "Tor's exits to return")
        leave_streams_waiting()
        time.sleep(3)
        self.assertTrue(tor_has("ConfluxEnabled 0"))

        latest[0] = self.last
        need(lambda: f"Epoch {self.last}," in out.read_text() and tor_has("ExitNodes 127."), "the next list", 240)
        self.assertRaises(BlockingIOError, site.accept)
        for user in range(STREAMS):
            self.assertTrue(until(lambda user=user: tor.reaches("127.0.0.1", self.port, str(user)), 60))
        listed = out.read_text().split()[-1].split(",")
        status = tor.ask("GETINFO circuit-status")
        # Until a circuit is built, the last hop that Tor names is not its exit.
        exits = re.findall(r'(?m)^\d+ BUILT \S*\$(\w{40})[^,\s]* .*SOCKS_USERNAME="\d', status)
        self.assertGreaterEqual(len(exits), STREAMS)
        self.assertLessEqual({self.network.address_of[each] for each in exits}, set(listed), status)

    @known_bug("tor-extends-spare-circuits")
    def test_no_third_hop_of_an_onion_circuit_leaves_the_middle_list(self):
        service = self.network.client("service", self.service("service"))
        tor, listed = self.tor_with("middle", "middle", "--country", "NL")
        service.reach(self.onion_of("service"), self.port, "itself")
        for user in range(100):
            tor.reach(self.onion_of("service"), self.port, str(user))
            for purpose, path in tor.circuits():
                promise(set(path[1:-1]) <= listed, f"{purpose} went over {path}, after {user} streams")
            time.sleep(2)  # For Tor to build spare circuits.


if __name__ == "__main__":
    unittest.main()
