"""A Tor network of its own, on loopback, with a router at each given address."""

import contextlib
import re
import shutil
import socket
import struct
import subprocess
import time
from pathlib import Path

from network import need, run, until

TOR = ["tor", "--defaults-torrc", "/dev/null", "-f"]
AUTHORITIES = 3
MOST_STARTS = 6
OR_PORT, DIR_PORT = 5000, 5100  # Of the first router.
# A file for the authorities' V3BandwidthsFile. Without it, the first consensus may give one router all the weight. That
# is then each client's guard and its rendezvous point, and no onion is reached until Tor starts afresh.
EVEN_BANDWIDTHS = "even-bandwidths"


class Tor:
    def __init__(self, folder: Path, settings: str) -> None:
        self.folder = folder
        folder.with_suffix(".torrc").write_text(f"DataDirectory {folder}\n{settings}")
        self.start()

    def start(self) -> None:
        with self.folder.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen([*TOR, self.folder.with_suffix(".torrc")], stdout=log, stderr=log)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


class TorClient(Tor):
    def __init__(self, folder: Path, settings: str, socks_port: int) -> None:
        super().__init__(folder, f"SocksPort {socks_port}\nControlPort {socks_port + 1}\n{settings}")
        self.socks_port = socks_port

    def ask(self, command: str) -> str:
        """Empty if its controller's port is not open."""
        try:
            with socket.create_connection(("127.0.0.1", self.socks_port + 1), 30) as link:
                link.sendall(f"AUTHENTICATE\r\n{command}\r\nQUIT\r\n".encode())
                return link.makefile().read()
        except OSError:
            return ""

    def option(self, name: str) -> str:
        return "".join(re.findall(f"{name}=(.*)", self.ask(f"GETCONF {name}")))

    def circuits(self) -> set[tuple[str, tuple[str, ...]]]:
        """The purpose and the fingerprints of each that is built."""
        built = re.findall(r"\d+ BUILT (\S+) (.*)PURPOSE=(\w+)", self.ask("GETINFO circuit-status"))
        return {
            (
                "INTERNAL" if "IS_INTERNAL" in flags and purpose == "GENERAL" else purpose,
                tuple(re.findall(r"\$(\w{40})", path)),
            )
            for path, flags, purpose in built
        }

    def stream(self, host: str, port: int, user: str = "", seconds: float = 10) -> socket.socket | None:
        """Each user gets a circuit of its own."""
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.socks_port), seconds) as stream:
            stream.sendall(b"\4\1" + struct.pack(">HI", port, 1) + f"{user}\0{host}\0".encode())
            if stream.recv(8)[1:2] == b"\x5a":
                return stream.dup()
        return None

    def reaches(self, host: str, port: int, user: str = "", seconds: float = 10) -> bool:
        with self.stream(host, port, user, seconds) or contextlib.nullcontext() as stream:
            return stream is not None

    def reach(self, host: str, port: int, user: str) -> None:
        """Tries until it does. Tor would remember for minutes that a router or an onion was not yet up."""
        for _ in range(MOST_STARTS):
            if until(lambda: self.try_to_reach(host, port, user), 45):
                return
            self.stop()
            shutil.rmtree(self.folder)
            self.start()
        raise AssertionError(f"Tor does not reach {host}: {self.folder.with_suffix('.log').read_text()[-3000:]}")

    def try_to_reach(self, host: str, port: int, user: str) -> bool:
        if not (is_reached := self.reaches(host, port, user)):
            self.ask("SIGNAL NEWNYM")
        return is_reached


class PrivateTor:
    def __init__(self, folder: Path, addresses: list[str], more: dict[int, str] | None = None) -> None:
        """`more` has further settings, by a router's place."""
        self.folder, self.next_port, self.more = folder, 9050, more or {}
        self.shared = "TestingTorNetwork 1\nShutdownWaitLength 0\nNumCPUs 1\nGeoIPFile /none\nGeoIPv6File /none\n"
        self.address_of: dict[str, str] = {}  # By fingerprint.
        self.running: list[Tor] = []
        self.consensus = folder / "router0/cached-microdesc-consensus"
        (folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        for place, address in enumerate(addresses):
            self._make_keys(place, address)
        measured = "".join(f"node_id=${each} bw=100\n" for each in self.address_of)
        (folder / EVEN_BANDWIDTHS).write_text(f"{int(time.time())}\n{measured}")
        for place, address in enumerate(addresses):
            self._start_router(place, address)
        need(lambda: self.consensus.exists() and self.consensus.read_text().count("\nr ") == len(addresses), "Tor", 240)

    def client(self, name: str, settings: str) -> TorClient:
        port, self.next_port = self.next_port, self.next_port + 2
        client = TorClient(self.folder / name, self.shared + settings, port)
        self.running.append(client)
        return client

    def stop(self) -> None:
        for tor in self.running:
            tor.stop()

    def _make_keys(self, place: int, address: str) -> None:
        home = self.folder / f"router{place}"
        run(*TOR, "/dev/null", "--ignore-missing-torrc", "--list-fingerprint", "--DataDirectory", home, "--ORPort", 1)
        fingerprint = (home / "fingerprint").read_text().split()[1]
        self.address_of[fingerprint] = address
        if place < AUTHORITIES:
            run("tor-gencert", "--create-identity-key", "--passphrase-fd", 0, cwd=home / "keys", input="trial\n")
            (identity,) = re.findall(r"fingerprint (\w+)", (home / "keys/authority_certificate").read_text())
            self.shared += f"DirAuthority r{place} orport={OR_PORT + place} v3ident={identity} "
            self.shared += f"{address}:{DIR_PORT + place} {fingerprint}\n"

    def _start_router(self, place: int, address: str) -> None:
        settings = f"""Nickname r{place}\nAddress {address}\nORPort {address}:{OR_PORT + place}
            SocksPort 0\nAssumeReachable 1\nExitRelay 1\nContactInfo none
            ServerDNSDetectHijacking 0\nServerDNSResolvConfFile {self.folder}/resolv.conf\n"""
        if place < AUTHORITIES:  # A guard must be Fast and Stable too, which by default some routers are not.
            settings += f"""DirPort {address}:{DIR_PORT + place}\nAuthoritativeDirectory 1\nV3AuthoritativeDirectory 1
                TestingDirAuthVoteExit *\nTestingDirAuthVoteGuard *\nTestingDirAuthVoteHSDir *
                AuthDirHasIPv6Connectivity 1
                AuthDirFastGuarantee 0\nAuthDirVoteStableGuaranteeMTBF 0\nAuthDirVoteStableGuaranteeMinUptime 0
                TestingV3AuthInitialVotingInterval 10\nTestingV3AuthInitialVoteDelay 2\nTestingV3AuthInitialDistDelay 2
                V3AuthVotingInterval 20\nV3AuthVoteDelay 2\nV3AuthDistDelay 2\nV3AuthNIntervalsValid 10\n"""
        settings += f"{self.more.get(place, '')}\nExitPolicy accept *:*\n"  # Of policies, the first that fits counts.
        self.running.append(Tor(self.folder / f"router{place}", self.shared + settings))
