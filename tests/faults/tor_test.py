"""Real Tors, on a private network, keep each hop of each kind of circuit among the relays of a fragment."""

import csv
import shutil
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from known_bugs import known_bug, promise
from mirrors import MirrorsTest
from network import need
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
            self.assertLessEqual(set(restricted(hop, purpose, path)), listed, f"{name}: {purpose} over {path}")

        self.write_fragment(name, hop, "--country", "SG")
        tor.process.send_signal(signal.SIGHUP)
        need(lambda: "F" * 40 in tor.ask("GETINFO config-text"), f"{name} to reload")
        stopped = streams[:1] if hop == "exit" else streams[:2]
        self.assertFalse(any(tor.reaches(host, self.port, user, 3) for host, user in stopped), name)

    def test_each_hop_keeps_to_its_list_and_a_refusal_carries_nothing(self):
        consensus = ["--consensus", shutil.copy(self.network.consensus, self.folder / "consensus")]
        cases = [(hop, hop, "--country", "NL") for hop in ("entry", "middle", "exit")]
        cases += [
            ("routers", "middle", "--country", "NL", *consensus),
            ("lone", "entry", "--country", "CH", *consensus),
        ]
        tors = [(*case[:2], *self.tor_with(*case, settings=self.service(case[0]))) for case in cases]
        with ThreadPoolExecutor(len(tors)) as pool:
            list(pool.map(lambda each: self.check(*each), tors))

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
