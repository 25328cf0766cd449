"""What is done to a cluster. Each step ends with the faults undone; the campaign then lets the network settle."""

import contextlib
import errno
import os
import shutil
import signal
import struct
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from cluster import Cluster, Stuck
from disk import Disk
from flood import flood
from namespace import Namespace

Steps = Iterator[None]
CLOCK_SHIFT = "libdriftway_clock_shift.so"
PAGE_BYTES = 4096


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
    time.sleep(max(cluster.await_fresh_epoch() + cluster.dice.uniform(earliest_s, latest_s) - time.time(), 0))


def kill_all_at_first_saved(cluster: Cluster) -> None:
    cluster.await_first_saved()
    with killed(cluster, cluster.nodes, "SIGKILL at the first saved"):
        time.sleep(1)


def crashes(cluster: Cluster, _: Namespace) -> Steps:
    dice, length = cluster.dice, cluster.length
    end = time.time() + 4 * length
    while time.time() < end:
        time.sleep(dice.uniform(0, length / 8))
        with dice.choice([killed, paused])(cluster, dice.sample(cluster.nodes, dice.randint(1, 3))):
            time.sleep(dice.uniform(0, length / 4))
    yield
    for stop in (killed, paused):  # In the middle of deciding.
        sleep_until_near_close(cluster, 0, 0.6)
        with stop(cluster, dice.sample(cluster.nodes, len(cluster.nodes) // 2)):
            time.sleep(dice.uniform(0, length / 2))
        yield
    one, other = dice.sample(cluster.honest, 2)
    with killed(cluster, [one]), paused(cluster, [other]):
        time.sleep(2.5 * length)
    yield
    for _round in range(2):
        kill_all_at_first_saved(cluster)
        yield


def power_cuts(cluster: Cluster, _: Namespace) -> Steps:
    """SIGKILL leaves unsynced writes in the kernel's cache. These faults drop them."""

    def cut_power(note: str, nodes: list[int], for_s: float) -> None:
        cluster.signal(nodes, signal.SIGSTOP)  # So that all stop at one moment, and none sees its disk fail.
        with cluster.fault("down", f"power cut {note}", nodes=nodes):
            for node in nodes:
                disks[node].cut_power()
            cluster.kill(nodes)
            time.sleep(for_s)
            for node in nodes:
                disks[node].restore_power()
        cluster.start(nodes)

    def leaders() -> list[int]:
        """Of an epoch that all have just opened."""
        cluster.await_fresh_epoch()
        return [node for node, status in enumerate(cluster.statuses()) if status.get("is_leader")]

    dice, length = cluster.dice, cluster.length
    with killed(cluster, cluster.nodes):
        disks = [Disk(cluster.store(node)) for node in cluster.nodes]
    yield
    for _round in range(2):
        cluster.await_first_saved()
        cut_power("at the first saved", cluster.nodes, 1)
        yield
        sleep_until_near_close(cluster, 0.1, 0.8)
        cut_power("while deciding", cluster.nodes, 1)
        yield
        cluster.wait_until("a leader on some node", leaders)  # A seat of the clients' is on none.
        victims = sorted({*leaders(), dice.choice(cluster.nodes)})
        time.sleep(max(cluster.closes_at() + dice.uniform(0.1, 0.6) - time.time(), 0))
        cut_power("of the leader", victims, dice.uniform(0, length / 2))
        yield
    end = time.time() + 4 * length
    while time.time() < end:
        time.sleep(dice.uniform(0, length / 8))
        cut_power("at random", dice.sample(cluster.nodes, dice.randint(1, 3)), dice.uniform(0, length / 4))
    yield


def victim(cluster: Cluster) -> int:
    """A seat that loses its disk counts against f, so where the colluders have f seats it must be one of theirs."""
    return cluster.dice.choice(cluster.colluders if cluster.stalls else cluster.honest)


def empty_store(cluster: Cluster) -> None:
    node = victim(cluster)
    cluster.kill([node])
    with cluster.fault("disk", "emptied store", nodes=[node]):
        shutil.rmtree(cluster.store(node))
        cluster.start([node])
        cluster.wait_until("a node without a store to refuse to start", cluster.processes[node].poll)
    cluster.start([node], "--recovered")


def roll_back_store(cluster: Cluster, note: str, *options: str) -> None:
    node, backup = victim(cluster), cluster.folder / "backup"
    with paused(cluster, [node]):
        shutil.copytree(cluster.store(node), backup)
    time.sleep(cluster.length)
    sleep_until_near_close(cluster, 0.1, 0.6)  # It has just signed a list, and perhaps votes.
    cluster.kill([node])
    with cluster.fault("disk", note, nodes=[node]):
        shutil.rmtree(cluster.store(node))
        backup.rename(cluster.store(node))
    cluster.start([node], *options)


def lost_disks(cluster: Cluster, _: Namespace) -> Steps:
    empty_store(cluster)
    yield
    roll_back_store(cluster, "restored store", "--recovered")
    yield
    roll_back_store(cluster, "silently rolled-back store")
    yield


def bad_disks(cluster: Cluster, namespace: Namespace) -> Steps:
    node = victim(cluster)
    cluster.kill([node])
    with cluster.fault("disk", "damaged store", nodes=[node]):
        for path in sorted(cluster.store(node).iterdir()):
            with path.open("r+b") as file:
                for page in range(PAGE_BYTES, path.stat().st_size, PAGE_BYTES):
                    if cluster.dice.random() < 0.2:
                        os.pwrite(file.fileno(), cluster.dice.randbytes(1), page + cluster.dice.randrange(PAGE_BYTES))
        cluster.start([node])  # It may stop or go on, but must serve nothing wrong.
        time.sleep(1.5 * cluster.length)
        cluster.kill([node])
    cluster.start([node], "--recovered")
    yield

    node = cluster.dice.choice(cluster.honest)
    store, aside = cluster.store(node), cluster.folder / "aside"
    with killed(cluster, [node]):
        store.rename(aside)
        namespace.mount_small_disk(store)
        shutil.copytree(aside, store, dirs_exist_ok=True)
    for earliest_s, latest_s in ((-cluster.length / 2, -1), (-0.2, 0.3)):
        sleep_until_near_close(cluster, earliest_s, latest_s)
        with cluster.fault("down", "full disk", nodes=[node]):
            fill(store / "ballast")
            cluster.wait_until("a node with a full disk to stop", cluster.processes[node].poll, 20 * cluster.length)
            (store / "ballast").unlink()
        cluster.start([node])
        yield


def fill(path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        try:
            while file.write(bytes(1 << 20)):
                pass
        except OSError as failure:
            if failure.errno != errno.ENOSPC:
                raise


def split(cluster: Cluster, first_size: int) -> list[list[int]]:
    """With colluders on both sides."""
    one, other, *rest = cluster.colluders
    rest = cluster.dice.sample(rest + cluster.honest, len(cluster.nodes) - 2)
    return [sorted([one, *rest[: first_size - 1]]), sorted([other, *rest[first_size - 1 :]])]


def cut(
    cluster: Cluster, namespace: Namespace, note: str, sides: list[list[int]], for_s: float, one_way: bool = False
) -> None:
    namespace.partition([[cluster.addresses[node] for node in side] for side in sides], one_way)
    with cluster.fault("partition", note, sides=sides, one_way=one_way):
        time.sleep(for_s)
    namespace.set_rules([])


def partitions(cluster: Cluster, namespace: Namespace) -> Steps:
    half, length, sever = len(cluster.nodes) // 2, cluster.length, partial(cut, cluster, namespace)
    sleep_until_near_close(cluster, -length / 2, -1)
    sever("even partition", split(cluster, half), 3.5 * length)
    yield
    sever("lopsided partition", split(cluster, 2), 3.5 * length)
    yield
    sleep_until_near_close(cluster, 0, 0.5)
    sever("partition while deciding", split(cluster, half), length)
    yield
    honest = cluster.dice.sample(cluster.honest, len(cluster.honest))
    sever("partition that colluders bridge", [honest[::2], honest[1::2]], 2 * length)
    yield


def odd_partitions(cluster: Cluster, namespace: Namespace) -> Steps:
    half, length, sever = len(cluster.nodes) // 2, cluster.length, partial(cut, cluster, namespace)
    sever("one-way partition", split(cluster, half), 2 * length, one_way=True)
    yield
    sever("one-way partition of a few", split(cluster, len(cluster.nodes) - 2), 2 * length, one_way=True)
    yield
    end = time.time() + 4 * length
    while time.time() < end:
        sever(
            "flapping partition", split(cluster, cluster.dice.randint(2, half)), cluster.dice.uniform(0.5, length / 3)
        )
        time.sleep(cluster.dice.uniform(0.2, length / 5))
    yield
    namespace.open_detour()
    namespace.disturb(cluster.addresses, lost=5, duplicated=3, reordered=3)
    with cluster.fault("noise", "loss, duplication and reordering"):
        time.sleep(4 * length)
    namespace.set_rules([])
    yield


def clocks(cluster: Cluster, _: Namespace) -> Steps:
    def offset(nodes: list[int], seconds: Callable[[], float]) -> None:
        for node in nodes:
            with open(os.open(cluster.folder / f"clock-{node}", os.O_WRONLY | os.O_CREAT), "wb") as file:
                file.write(struct.pack("q", round(seconds() * 1e9)))  # In place, since the node has it mapped.

    def off(kind: str, note: str, nodes: list[int], seconds: Callable[[], float], for_s: float) -> None:
        with cluster.fault(kind, note, nodes=nodes):
            offset(nodes, seconds)
            time.sleep(for_s)
            if not all(abs(each.get("time_ms", 0) / 1000 - time.time()) > 0.2 for each in map(cluster.status, nodes)):
                raise Stuck("the nodes' clocks did not move")
            offset(nodes, lambda: 0)

    dice, length = cluster.dice, cluster.length
    offset(cluster.nodes, lambda: 0)
    with killed(cluster, cluster.nodes):
        for node in cluster.nodes:
            cluster.environments[node] = {
                "LD_PRELOAD": str(cluster.programs / CLOCK_SHIFT),
                "CLOCK_SHIFT_FILE": str(cluster.folder / f"clock-{node}"),
            }
    yield
    off("noise", "clocks off by seconds", cluster.nodes, lambda: dice.choice([-1, 1]) * dice.uniform(1, 2), 3 * length)
    yield
    for step_s in (300, -300):
        off("clock", f"clocks stepped by {step_s} s", dice.sample(cluster.nodes, 2), partial(float, step_s), 2 * length)
        yield
    off("clock", "all clocks stepped by 60 s", cluster.nodes, lambda: 60, length)
    yield


def floods(cluster: Cluster, _: Namespace) -> Steps:
    """A flood that leaves room on the line excuses nothing, so only its start is noted."""
    with cluster.fault("noise", "floods begin"):
        pass
    for node in cluster.dice.sample(cluster.honest, 2):
        flood(cluster.addresses[cluster.colluders[0]], cluster.addresses[node], 4 * cluster.length)
        counters = cluster.status(node).get("counters", {})
        if min(counters.get(f"probe_dropped_{kind}", 0) for kind in ("replayed", "forged", "malformed")) < 100_000:
            raise Stuck(f"node {node} did not count the flood")
        yield


def short(cluster: Cluster) -> Steps:
    """It needs no privilege."""
    kill_all_at_first_saved(cluster)
    with paused(cluster, cluster.nodes[: len(cluster.nodes) // 2]):
        time.sleep(1.5 * cluster.length)
    yield


def control(cluster: Cluster, _: Namespace) -> Steps:
    """Accuracy drifts by itself in so small a network. It lasts about as long as the other scenarios."""
    time.sleep(24 * cluster.length)
    yield


SCENARIOS = [crashes, power_cuts, lost_disks, bad_disks, partitions, odd_partitions, clocks]
ON_REQUEST = [floods]
