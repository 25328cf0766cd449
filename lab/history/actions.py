"""The faults that scenarios are made of. Each notes itself in the cluster's file of faults."""

import contextlib
import signal
import struct
import time
from collections.abc import Callable, Iterator
from itertools import islice

import verify
from cluster import Cluster, Stuck
from namespace import Namespace

Steps = Iterator[None]
PRELOADED = ("libdriftway_clock_shift.so", "libdriftway_slow_sync.so")
PLEDGED_SHARE = 0.6
SETTING = struct.Struct("qq")  # What such a library is to do, and how often it has done it.


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


@contextlib.contextmanager
def killed(cluster: Cluster, nodes: list[int], note: str = "SIGKILL") -> Iterator[None]:
    cluster.kill(nodes)
    with cluster.fault("down", note, nodes=nodes):
        yield
    cluster.start(nodes)


@contextlib.contextmanager
def paused(cluster: Cluster, nodes: list[int]) -> Iterator[None]:
    cluster.signal(nodes, signal.SIGSTOP)
    with cluster.fault("paused", "SIGSTOP", nodes=nodes):
        yield
    cluster.signal(nodes, signal.SIGCONT)


def sleep_until_near_close(cluster: Cluster, earliest_s: float, latest_s: float) -> None:
    sleep_until(cluster.await_fresh_epoch().closes_at + cluster.dice.uniform(earliest_s, latest_s))


def split(cluster: Cluster, *sizes: int) -> list[list[int]]:
    """Sides of these sizes, and one of the rest. Each has a colluder, while there are enough."""
    sides = [cluster.colluders[side : side + 1] for side in range(len(sizes) + 1)]
    rest = cluster.colluders[len(sides) :] + cluster.honest
    drawn = iter(cluster.dice.sample(rest, len(rest)))
    for side, size in zip(sides, [*sizes, len(cluster.nodes)], strict=True):
        side += islice(drawn, size - len(side))
    return [sorted(side) for side in sides]


def cut(
    cluster: Cluster, namespace: Namespace, note: str, sides: list[list[int]], for_s: float, one_way: bool = False
) -> None:
    namespace.partition([cluster.addresses_of(side) for side in sides], one_way)
    with cluster.fault("partition", note, sides=sides, one_way=one_way):
        time.sleep(for_s)
    namespace.set_rules([])


def spare_nodes(cluster: Cluster, most: int) -> list[int]:
    """As many honest nodes as the present committee can do without, while 60% of the founders pledge to it."""
    seats = [len(status["seats"]) for status in cluster.statuses()]
    relays = [len(node["relays"]) for node in cluster.cast]
    willing = cluster.honest if cluster.stalls else cluster.nodes
    spare_seats = sum(seats[node] for node in willing) - verify.quorum(cluster.seats)
    spare_relays = sum(relays[node] for node in willing) - PLEDGED_SHARE * cluster.plan["relays"]
    spare = []
    for node in sorted(cluster.honest, key=seats.__getitem__):
        spare_seats, spare_relays = spare_seats - seats[node], spare_relays - relays[node]
        if min(spare_seats, spare_relays) >= 0:
            spare.append(node)
    return spare[:most]


def preload(cluster: Cluster) -> None:
    """From their next start, the nodes' clocks can be moved and their syncs slowed."""
    for node in cluster.nodes:
        cluster.environments[node] = {"LD_PRELOAD": ":".join(str(cluster.programs / name) for name in PRELOADED)}
        for setting in ("CLOCK_SHIFT_FILE", "SLOW_SYNC_FILE"):
            (cluster.home(node) / setting).write_bytes(SETTING.pack(0, 0))
            cluster.environments[node][setting] = str(cluster.home(node) / setting)


def replace_setting(cluster: Cluster, node: int, setting: str, value: float) -> int:
    """Returns how often the old one was applied. It is written in place, since the node has the file mapped."""
    with (cluster.home(node) / setting).open("r+b", buffering=0) as file:
        _, applied = SETTING.unpack(file.read())
        file.seek(0)
        file.write(SETTING.pack(round(value), 0))
    return int(applied)


def shift_clocks(
    cluster: Cluster, kind: str, note: str, nodes: list[int], seconds: Callable[[], float], for_s: float
) -> None:
    with cluster.fault(kind, note, nodes=nodes):
        for node in nodes:
            replace_setting(cluster, node, "CLOCK_SHIFT_FILE", seconds() * 1e9)
        time.sleep(for_s)
        if not all(abs(each.get("time_ms", 0) / 1000 - time.time()) > 0.2 for each in map(cluster.status, nodes)):
            raise Stuck("the nodes' clocks did not move")
        for node in nodes:
            replace_setting(cluster, node, "CLOCK_SHIFT_FILE", 0)


@contextlib.contextmanager
def slow_syncs(cluster: Cluster, kind: str, nodes: list[int], wait_s: float) -> Iterator[None]:
    with cluster.fault(kind, f"syncs of {wait_s} s", nodes=nodes):
        for node in nodes:
            replace_setting(cluster, node, "SLOW_SYNC_FILE", wait_s * 1e6)
        yield
        delayed = [replace_setting(cluster, node, "SLOW_SYNC_FILE", 0) for node in nodes]
    if not all(delayed):
        raise Stuck("a node made no slow sync")
