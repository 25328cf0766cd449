"""What befalls a node over its life: long absences, failing disks, and its operator's changes."""

import os
import signal
import time
from random import Random

import mishaps as m
from mishaps import aim, linger, severed, some
from network import PROGRAM, run, until
from nodes import Node, Nodes, public_key
from versions import HAS_NEW_RULES


def others(net: Nodes, nodes: list[Node]) -> list[Node]:
    return [node for node in net.nodes if node not in nodes]


def outlast_recent(net: Nodes, dice: Random) -> None:
    net.calm.wait((net.shape.recent_epochs + dice.uniform(1, 4)) * net.shape.epoch_s)


def long_partition(net: Nodes, dice: Random) -> None:
    """Several nodes are apart together until they must skip. The healing may flap."""
    with some(dice, net.nodes, dice.choice([2, 3, 4])) as nodes:
        if nodes:
            with severed(net, dice, nodes, others(net, nodes)):
                outlast_recent(net, dice)
                aim(net, dice)
            for _ in range(dice.choice([0, 0, 3])):
                time.sleep(dice.uniform(0.2, 1.5))
                with severed(net, dice, nodes, others(net, nodes)):
                    linger(net, dice, 1.5)


def logs(node: Node, words: str, seconds: float) -> None:
    with node.log.open() as log:
        log.seek(0, os.SEEK_END)
        end = time.time() + seconds
        while time.time() < end and words not in log.read():
            time.sleep(0.002)


def crash_while_catching_up(net: Nodes, dice: Random) -> None:
    with some(dice, net.nodes) as nodes:
        for node in nodes:
            with net.fault("crash loop", nodes):
                node.stop()
                outlast_recent(net, dice)
                for _ in range(dice.randint(2, 7)):
                    node.start()
                    logs(node, dice.choice(["skipped from", "decided in", "sealed", "caught up"]), 1.5)
                    time.sleep(dice.choice([0, 0.01, 0.1]) * dice.random())
                    if dice.random() < 0.4 and node.is_running():
                        node.freeze()
                        node.disk.cut_power()
                        node.stop()
                        node.disk.restore_power()
                    else:
                        node.stop(dice.choice([signal.SIGKILL, signal.SIGTERM]))
                    if dice.random() < 0.15:
                        outlast_recent(net, dice)
                node.start()


def lose_a_followers_disk(net: Nodes, dice: Random) -> None:
    with some(dice, [net.archive, net.follower]) as nodes:
        for node in nodes:
            with net.fault("lost disk", nodes):
                is_restored = dice.random() < 0.5
                if is_restored:
                    m.back_up(node)
                    linger(net, dice)
                node.stop()
                node.replace_store(node.folder / "backup" if is_restored else None)
                node.start(*dice.choice([[], ["--recover"]] if is_restored else [["--new"], ["--recover"]]))


def lose_side_files(net: Nodes, dice: Random) -> None:
    """The history and the table ledger are deleted or damaged."""
    with some(dice, net.nodes) as nodes:
        for node in nodes:
            with net.fault("side files", nodes):
                node.stop()
                for path in [*node.data.glob("history-*"), *node.data.glob("table-ledger")]:
                    how, size = dice.choice(["delete", "cut", "flip", "keep"]), path.stat().st_size
                    if how == "delete":
                        path.unlink()
                    elif how == "cut":
                        os.truncate(path, dice.randrange(size + 1))
                    elif how == "flip" and size:
                        with path.open("r+b") as file:
                            for _ in range(20):
                                os.pwrite(file.fileno(), dice.randbytes(1), dice.randrange(size))
                    print(node.name, path.name, how, flush=True)
                node.start()


def change_settings(net: Nodes, dice: Random) -> None:
    with some(dice, net.hosts + [net.follower]) as nodes:
        for node in nodes:
            with net.fault("settings", nodes):
                node.stop(signal.SIGTERM)
                name = dice.choice(["recent_epochs", "archive", "worker_threads"])
                values = {"recent_epochs": [4, 6, 48], "archive": [True, False], "worker_threads": [1, 2, 4]}
                node.set(name, dice.choice(values[name]))
                node.start()


def fill_disk(net: Nodes, dice: Random) -> None:
    """The node must stop, and then carry on with no flag."""
    aim(net, dice)
    with some(dice, net.nodes) as nodes:
        for node in nodes:
            with net.fault("full disk", nodes):
                node.should_run, ballast = False, node.disk.folder / "ballast"
                with ballast.open("wb") as file:
                    size, step = 0, 1 << 28
                    while step >= 1024:
                        try:
                            os.posix_fallocate(file.fileno(), size, step)
                            size += step
                        except OSError:
                            step //= 2
                until(lambda node=node: not node.is_running() or net.calm.is_set(), 4 * net.shape.epoch_s)
                node.stop()
                ballast.unlink()
                run("sync", "-f", node.disk.folder)
                node.start()


def hang_disk(net: Nodes, dice: Random) -> None:
    aim(net, dice)
    with some(dice, net.nodes, dice.choice([1, 1, 3])) as nodes, net.fault("hung disk", nodes):
        assert all(node.disk.folder.is_mount() for node in nodes)
        try:
            for node in nodes:
                run("fsfreeze", "--freeze", node.disk.folder)
            linger(net, dice)
        finally:
            for node in nodes:
                run("fsfreeze", "--unfreeze", node.disk.folder)


def rolling_restart(net: Nodes, dice: Random) -> None:
    for node in dice.sample(net.nodes, len(net.nodes)):
        with some(dice, [node]) as nodes, net.fault("kill", nodes):
            for each in nodes:
                each.stop(signal.SIGTERM)
                each.start()
                time.sleep(dice.uniform(0, 0.7))


def kill_leaders(net: Nodes, dice: Random) -> None:
    leaders = [node for node in net.hosts if node.seen.get("is_leader")]
    net.calm.wait(net.next_close() - time.time() + dice.uniform(0, 0.12))
    with some(dice, leaders) as nodes, net.fault("kill", nodes):
        net.on_each(nodes, Node.stop)
        linger(net, dice, 2)
        net.on_each(nodes, Node.start)


def copy_many_folders(net: Nodes, dice: Random) -> None:
    """Over f seats are moved with no flag, so the log pauses. They are then vouched for, one by one."""
    nodes = sorted(net.hosts, key=lambda node: -len(node.seen.get("seats", [])))[: dice.choice([5, 8, 99])]

    def move(node: Node) -> None:
        node.stop()
        m.back_up(node)
        store = node.store
        node.replace_store(node.folder / "backup")
        node.store = store
        node.start()

    time.sleep(net.next_close() - time.time() + net.shape.epoch_s + dice.uniform(-2.5, 0.3))
    with net.fault("moved folder", nodes):
        net.on_each(nodes, move)
        time.sleep(dice.uniform(0.5, 3) * net.shape.epoch_s)
        for node in dice.sample(nodes, len(nodes)):
            node.stop(signal.SIGTERM)
            node.start("--never-restored")
            time.sleep(dice.uniform(0, 2))


def change_port(net: Nodes, dice: Random) -> None:
    with some(dice, net.hosts) as nodes:
        for node in nodes:
            with net.fault("roster", nodes, how="port"):
                node.stop(signal.SIGTERM)
                port = dice.randrange(7500, 7600)
                node.set("peer_listen", f"0.0.0.0:{port}")
                for relay in node.relays:
                    relay["probe_port"] = port
                if dice.random() < 0.3:
                    outlast_recent(net, dice)
                node.start()


def change_key(net: Nodes, dice: Random) -> None:
    """By the manual: the old key goes as soon as the node calls it safe to remove."""
    with some(dice, net.hosts) as nodes:
        if not nodes or any(relay.get("leaving") for relay in nodes[0].relays):
            return
        (node,) = nodes
        old = dice.choice(node.relays)
        fault = net.fault("roster", nodes, how="key", relay=old["id"])
        fault.__enter__()
        new = old | {"key": str(node.folder / f"{dice.getrandbits(32)}.key")}
        run(PROGRAM, "keygen", new["key"])
        node.stop(signal.SIGTERM)
        old["leaving"] = True
        node.relays.insert(0, new)
        net.listed[new["id"]] = new
        net.publish()
        node.start()

    def is_removable() -> bool:
        time.sleep(0.3)
        return any(relay["removable"] for relay in node.get("/v1/relays").get("relays", []))

    is_done = bool(until(is_removable, 400))
    net.record.note("removable", node.name, key=public_key(old), said=is_done)
    with node.busy:
        node.stop(signal.SIGTERM)
        node.relays.remove(old)
        node.start()
    fault.__exit__(None, None, None)


def swap_release(net: Nodes, dice: Random) -> None:
    """If this build has newer rules, two nodes stay behind to hold the notice off."""
    free = net.hosts[2:] if HAS_NEW_RULES else net.nodes
    with some(dice, free) as nodes:
        for node in nodes:
            if m.has_switched(net):
                continue
            aim(net, dice)
            with net.fault("upgrade", nodes):
                node.stop(dice.choice([signal.SIGTERM, signal.SIGKILL]))
                linger(net, dice, dice.choice([0.01, 0.01, 9]))
                node.program = net.released if node.program == PROGRAM else PROGRAM
                node.start()
