"""Network faults on loopback, and a small disk, in namespaces that the process first moves into. It needs root."""

import contextlib
import ctypes
import fcntl
import os
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import spawn

DELAY_LINE = "driftway-delay-line"
CLONE_NEWNS, CLONE_NEWNET = 0x0002_0000, 0x4000_0000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
DETOUR_S = 0.02
LARGEST_PACKET_BYTES = 65_535
MOST_QUEUED_PACKETS = 10_000
THROUGH_DETOUR = 'dup to ip daddr device "detour"'


def run(command: str, text: str | None = None) -> None:
    subprocess.run(command.split(), input=text, text=True, check=True)


class Namespace:
    def __init__(self, programs: Path) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | CLONE_NEWNS):
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        run("mount --make-rprivate /")
        run("ip link set lo up")
        self.programs = programs
        self.lasting_rules: list[str] = []

    def mount_small_disk(self, folder: Path) -> None:
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", folder], check=True)

    def set_rules(self, rules: list[str]) -> None:
        """On arrival, so that a sender gets no error. Clients call from 127.0.0.1, and are never cut off."""
        rules = rules + self.lasting_rules
        chain = "\n".join(["type filter hook prerouting priority 0", *(f'iifname "lo" {rule}' for rule in rules)])
        run(
            "nft -f -",
            f"table ip faults\ndelete table ip faults\ntable ip faults {{\nchain arriving {{\n{chain}\n}}\n}}\n",
        )

    def partition(self, sides: list[list[str]], one_way: bool) -> None:
        cuts = [(a, b) for i, a in enumerate(sides) for j, b in enumerate(sides) if i < j or (i > j and not one_way)]
        self.set_rules([f"ip saddr {{ {','.join(a)} }} ip daddr {{ {','.join(b)} }} drop" for a, b in cuts])

    def disturb(self, addresses: list[str], lost: int, duplicated: int, reordered: int) -> None:
        """In percent. A copy goes through the detour; a packet is reordered if the original is then dropped."""
        between = f"ip saddr {{ {','.join(addresses)} }} numgen random mod 100 <"
        shares = ((lost, "drop"), (reordered, f"{THROUGH_DETOUR} drop"), (duplicated, THROUGH_DETOUR))
        self.set_rules([f"{between} {share} {action}" for share, action in shares])

    @contextlib.contextmanager
    def wide_area(self, addresses: list[str], one_way_s: float, lost_per_mille: int) -> Iterator[None]:
        """For TCP between these addresses. Probes are left alone, since their times are the world's."""
        self.open_detour(one_way_s)
        run("ip link set lo mtu 1500 gso_max_segs 1")
        between = "ip saddr {{ {0} }} ip daddr {{ {0} }} ip protocol tcp".format(",".join(addresses))
        self.lasting_rules = [
            f"{between} numgen random mod 1000 < {lost_per_mille} drop",
            f"{between} {THROUGH_DETOUR} drop",
        ]
        self.set_rules([])
        with socket.create_server((addresses[0], 0)) as server:
            began = time.monotonic()
            socket.create_connection(server.getsockname(), timeout=10, source_address=(addresses[1], 0)).close()
            if time.monotonic() - began < 2 * one_way_s:
                raise OSError("the detour does not delay TCP")
        yield
        self.lasting_rules = []
        self.set_rules([])

    def open_detour(self, delay_s: float = DETOUR_S) -> None:
        """A device that hands each packet back a little later, since not every kernel has netem."""
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"detour", IFF_TUN | IFF_NO_PI))
        for setting in ("route_localnet", "accept_local"):
            Path(f"/proc/sys/net/ipv4/conf/detour/{setting}").write_text("1")
        run(f"ip link set detour up mtu {LARGEST_PACKET_BYTES} txqueuelen {MOST_QUEUED_PACKETS}")
        run("ip route add 127.0.0.0/8 dev detour")
        spawn([self.programs / DELAY_LINE, round(delay_s * 1e9)], stdin=device)
        os.close(device)
