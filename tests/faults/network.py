"""Real nodes, each on a machine (a network namespace) of its own, joined by a bridge.

The test itself is at 10.0.0.1 and fd00::1 on that bridge. It must run in namespaces of its own, as CMakeLists.txt does.
"""

import contextlib
import ctypes
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

PROGRAMS = Path(os.environ["PROGRAMS"]).resolve()
PROGRAM = PROGRAMS / "driftway-audit"
TRUST_FOUNDERS = ["--trust-every-founder"]
ROOT = Path(__file__).resolve().parents[2]
PEER_PORT, PUBLIC_PORT, LOCAL_PORT = 7400, 7401, 7402
PATIENCE_S = 120
CLONE_NEWNET = 0x40000000

T = TypeVar("T")
libc = ctypes.CDLL(None, use_errno=True)


def attempt(*command: object, **options: Any) -> subprocess.CompletedProcess[str]:
    options = {"capture_output": True, "text": True, "errors": "replace", "timeout": PATIENCE_S} | options
    return subprocess.run([str(word) for word in command], check=False, **options)


def run(*command: object, **options: Any) -> str:
    done = attempt(*command, **options)
    assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout


def until(holds: Callable[[], T], seconds: float = PATIENCE_S) -> T | None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := holds():
            return value
        time.sleep(0.1)
    return None


def need(holds: Callable[[], T | None], what: str, seconds: float = PATIENCE_S) -> T:
    """Waits for a step of the set-up."""
    value = until(holds, seconds)
    assert value, f"timed out waiting for {what}"
    return value


def utc(seconds_ahead: float = 0) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds_ahead))


def this_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def in_namespace(namespace: int) -> Iterator[None]:
    home = this_namespace()
    assert libc.setns(namespace, CLONE_NEWNET) == 0
    try:
        yield
    finally:
        libc.setns(home, CLONE_NEWNET)
        os.close(home)


class Machine:
    """Machine k has 10.0.k.1 and up, and fd00:k::1. Its node hosts `relays` relays in Frankfurt, or only follows.

    `addresses` are given to the relays in turn. Each is a template of one or two, such as "10.0.{k}.2 fd00:{k}::1".
    """

    has_own_session = False  # The scheduler shares time by session.

    def __init__(self, network: "NetworkTest", relays: int, addresses: list[str], founder: bool, claim: str) -> None:
        self.network = network
        self.number = len(network.machines) + 1
        self.name = f"n{self.number}"
        self.folder = network.folder / self.name
        self.config, self.data = self.folder / "node.toml", self.folder / "data"
        self.log = network.folder / f"{self.name}.log"
        self.program = PROGRAM
        self.process: subprocess.Popen[bytes] | None = None
        self.addresses = [address.format(k=self.number) for address in addresses]
        host = self.addresses[0].split()[0]
        self.url = f"http://{f'[{host}]' if ':' in host else host}:{PUBLIC_PORT}"
        self.directory_rows: list[str] = []
        self._plug_in()
        if relays:
            self._init(relays, founder, claim)
        else:
            self.folder.mkdir()
            self.config.write_text(f'genesis = "genesis.bin"\ndata = "data"\nlocal_http = "127.0.0.1:{LOCAL_PORT}"\n')

    def _plug_in(self) -> None:
        with in_namespace(self.network.namespace):
            assert libc.unshare(CLONE_NEWNET) == 0
            self.namespace = this_namespace()
        far_end = ["name", "eth0", "netns", f"/proc/{os.getpid()}/fd/{self.namespace}"]
        run("ip", "link", "add", self.name, "type", "veth", "peer", *far_end)
        self.move_to_side(0)
        with self.inside():
            run("ip", "link", "set", "lo", "up")
            run("ip", "link", "set", "eth0", "up")
        for address in dict.fromkeys(" ".join(self.addresses).split()):
            self.add_address(address)

    def _init(self, relays: int, founder: bool, claim: str) -> None:
        table = self.network.folder / f"{self.name}.csv"
        rows = (f"{self.name}r{i},{self.addresses[i % len(self.addresses)]},{claim}\n" for i in range(relays))
        table.write_text("id,address,country,lat,lon\n" + "".join(rows))
        options = ["--force", "--public-http-port", PUBLIC_PORT, *(["--network", "trial"] if founder else [])]
        self.directory_rows = run(PROGRAM, "init", "--dir", self.folder, "--relays", table, *options).splitlines()[1:]

    def inside(self) -> contextlib.AbstractContextManager[None]:
        """Sockets and processes that are made within it are on this machine."""
        return in_namespace(self.namespace)

    def add_address(self, address: str) -> None:
        form = [f"{address}/16", "nodad"] if ":" in address else [f"{address}/16"]
        with self.inside():
            run("ip", "address", "add", *form, "dev", "eth0")

    def move_to_side(self, side: int) -> None:
        """Machines reach only those on their side of a partition. All start on side 0, with the test."""
        run("ip", "link", "set", self.name, "master", f"side{side}", "up")

    def set(self, name: str, value: object) -> None:
        others = re.sub(rf"(?m)^{name} *=.*\n", "", self.config.read_text())
        self.config.write_text(f"{name} = {json.dumps(value)}\n{others}")

    def edit(self, old: str, new: str) -> None:
        text = self.config.read_text()
        assert old in text, f"{self.config} lacks {old}"
        self.config.write_text(text.replace(old, new))

    def start(self, *options: object, **environment: str) -> None:
        if not (self.folder / "genesis.bin").exists():
            shutil.copy(self.network.genesis, self.folder / "genesis.bin")
        command = [str(word) for word in (self.program, "node", "--config", self.config, *options)]
        with self.log.open("ab") as log, self.inside():
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=os.environ | environment, start_new_session=self.has_own_session
            )

    def stop(self, how: int = signal.SIGTERM) -> None:
        if self.process and self.is_running():
            self.process.send_signal(how)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait(PATIENCE_S)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def tool(self, command: str, *options: object) -> subprocess.CompletedProcess[str]:
        with self.inside():
            return attempt(self.program, command, "--config", self.config, *options)

    def request(self, path: str, method: str = "GET", body: bytes | None = None) -> tuple[int, bytes]:
        """Asks the local listener. The status is 0 if there was no answer."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", LOCAL_PORT, timeout=10)) as connection:
            try:
                with self.inside():
                    connection.connect()
                connection.request(method, path, body)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException):
                return 0, b"{}"

    def get(self, path: str) -> Any:
        return json.loads(self.request(path)[1])

    def status(self) -> Any:
        return self.get("/v1/status")

    def is_verified(self) -> bool:
        """Whether all of its relays are."""
        return {relay["summary"].startswith("verified") for relay in self.get("/v1/relays").get("relays", [])} == {True}

    def epoch(self) -> int:
        """The open epoch, or -1 if the node does not answer."""
        return self.status().get("epoch", -1)

    def latest(self) -> int:
        """The epoch of the verdict that it serves, or -1."""
        return self.get("/v1/epochs/latest").get("epoch", -1)


class NetworkTest(unittest.TestCase):
    """One test a process. The ends of the nodes' logs are printed after it."""

    def setUp(self) -> None:
        assert os.getpid() == 1, "run this through ctest, which gives it namespaces of its own"
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.genesis = self.folder / "genesis.bin"
        self.machines: list[Machine] = []
        self.namespace = this_namespace()
        for name in [name for name in os.environ if name.lower().endswith("_proxy") or name.startswith("XDG_")]:
            del os.environ[name]
        os.environ["HOME"] = str(self.folder)
        os.environ["PATH"] += ":/usr/sbin"
        run("ip", "link", "set", "lo", "up")
        for side in range(3):
            run("ip", "link", "add", f"side{side}", "address", f"02:00:00:00:00:0{side}", "up", "type", "bridge")
        run("ip", "address", "add", "10.0.0.1/16", "dev", "side0")
        run("ip", "address", "add", "fd00::1/16", "dev", "side0", "nodad")

    def tearDown(self) -> None:
        for machine in self.machines:
            machine.stop(signal.SIGKILL)
            if machine.log.exists():
                print(f"--- {machine.name}", *machine.log.read_text(errors="replace").splitlines()[-15:], sep="\n")

    def machine(
        self, relays: int = 1, addresses: list[str] | None = None, founder: bool = True, claim: str = "DE,50.1,8.7"
    ) -> Machine:
        self.machines.append(Machine(self, relays, addresses or ["10.0.{k}.1"], founder, claim))
        return self.machines[-1]

    def publish_directory(self) -> None:
        rows = ["id,key,address", *(row for machine in self.machines for row in machine.directory_rows)]
        for machine in self.machines:
            (machine.folder / "directory.new").write_text("\n".join(rows) + "\n\n")
            (machine.folder / "directory.new").rename(machine.folder / "directory.csv")

    def make_genesis(self, *options: object, epoch_seconds: int = 6, first_close_in: float = 3) -> None:
        self.publish_directory()
        requests = sorted(self.folder.glob("*/request.csv"))
        timing = ["--epoch-seconds", epoch_seconds, "--first-close", utc(first_close_in)]
        named = ["--network", "trial", "--seed", "5e" * 32, "--force", *TRUST_FOUNDERS, "--out", self.genesis]
        run(PROGRAM, "genesis", *requests, *named, *timing, *options)

    def start_on_version_4(self) -> None:
        """The genesis's first byte is one more than the version on which its network starts."""
        self.genesis.write_bytes(bytes([5]) + self.genesis.read_bytes()[1:])

    def launch(self, nodes: int, *options: object, epoch_seconds: int = 6) -> list[Machine]:
        """Founds a network of that many more nodes of one relay each, and waits for its first verdict."""
        for _ in range(nodes):
            self.machine()
        self.make_genesis(*options, epoch_seconds=epoch_seconds)
        for machine in self.machines:
            machine.start("--new")
        need(lambda: all(machine.latest() >= 1 for machine in self.machines), "the first verdict")
        return list(self.machines)
