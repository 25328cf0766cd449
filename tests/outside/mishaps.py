"""The faults, and what operators do by the manual. Each takes the network and dice, and undoes what it did."""

import contextlib
import shutil
import signal
import time
from collections.abc import Iterator
from random import Random

from network import PROGRAM, run, until
from nodes import RECOVERY_S, Node, Nodes
from versions import RELEASED_RULES


def linger(net: Nodes, dice: Random, most_epochs: float | None = None) -> None:
    """Most faults are short. Some outlast the recent epochs, so that the node must skip."""
    epochs = most_epochs or dice.choice([0.2, 1, 3, net.shape.recent_epochs + 5])
    net.calm.wait(dice.uniform(0, epochs * net.shape.epoch_s))


def aim(net: Nodes, dice: Random) -> None:
    """Half of the faults strike while an epoch is being decided."""
    if dice.random() < 0.5:
        net.calm.wait(net.next_close() - time.time() + dice.uniform(-0.3, 0.2))


@contextlib.contextmanager
def some(dice: Random, among: list[Node], count: int = 1) -> Iterator[list[Node]]:
    """Up to so many nodes that no other fault has."""
    taken: list[Node] = []
    for node in dice.sample(among, len(among)):
        if len(taken) < count and node.should_run and node.busy.acquire(blocking=False):
            taken.append(node)
    try:
        yield taken
    finally:
        for node in taken:
            node.busy.release()


@contextlib.contextmanager
def losing_tickets(net: Nodes, dice: Random, count: int = 1) -> Iterator[list[Node]]:
    """None while an earlier node still abstains, since the log may pause for good once more than f seats do."""
    if not net.without_tickets.acquire(blocking=False):
        yield []
        return
    try:
        # A node with no copy of the directory needs its server in order to start.
        with net.directory_fault, some(dice, net.hosts, count) as nodes:
            yield nodes if len(nodes) == count else []
        epoch = until(net.top) or 0

        def votes_again(node: Node) -> bool:
            return node.seen.get("epoch", 0) > epoch + 1 and node.seen.get("abstains_because") == ""

        until(lambda: net.calm.is_set() or all(map(votes_again, nodes)), 10 * RECOVERY_S)
    finally:
        net.without_tickets.release()


def kill(net: Nodes, dice: Random) -> None:
    aim(net, dice)
    how = dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
    with some(dice, net.nodes, dice.choice([1, 1, 1, 2, 6, 99])) as nodes, net.fault("kill", nodes):
        net.on_each(nodes, lambda node: node.stop(how))
        linger(net, dice, 1 if len(nodes) > 2 else None)
        net.on_each(nodes, Node.start)


def pause(net: Nodes, dice: Random) -> None:
    aim(net, dice)
    with some(dice, net.nodes, dice.choice([1, 1, 2, 6])) as nodes, net.fault("pause", nodes) as fault:
        for node in nodes:
            node.freeze()
        linger(net, dice, 1 if len(nodes) > 2 else None)
        for node in nodes:
            net.record.note("resume", node.name, paused=fault.start)
            node.thaw()


def power_cut(net: Nodes, dice: Random) -> None:
    aim(net, dice)
    with some(dice, net.nodes, dice.choice([1, 3, 99])) as nodes, net.fault("power cut", nodes):
        for node in nodes:  # So that none sees its disk fail.
            node.freeze()
        for node in nodes:
            node.disk.cut_power()
        net.on_each(nodes, Node.stop)
        net.on_each(nodes, lambda node: node.disk.restore_power())
        linger(net, dice, 1)
        net.on_each(nodes, Node.start)


@contextlib.contextmanager
def severed(net: Nodes, dice: Random, one: list[Node], other: list[Node], one_way: bool = False) -> Iterator[None]:
    """Clients still reach both sides."""
    table = f"cut{dice.getrandbits(32)}"
    deaf = [(node, one) for node in other] + [(node, other) for node in one if not one_way]
    sides = [[node.name for node in side] for side in (one, other)]
    with net.fault("partition", [], sides=sides, one_way=one_way):
        for node, unheard in deaf:
            rule = f"ip saddr {{ {', '.join(each.address for each in unheard)} }} drop"
            with node.inside():
                run("nft", f"table ip {table} {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")
        since = time.time()
        yield
        if not one_way and set(net.nodes) <= {*one, *other}:
            net.record.note("apart", sides=sides, since=since)
        for node, _ in deaf:
            with node.inside():
                run("nft", "delete", "table", "ip", table)


def partition(net: Nodes, dice: Random) -> None:
    aim(net, dice)
    nodes, size = dice.sample(net.nodes, len(net.nodes)), dice.choice([1, 1, 2, 3, len(net.nodes) // 2])
    bridges = dice.random() < 0.2
    with severed(net, dice, nodes[:size], nodes[size + bridges :], one_way=dice.random() < 0.25):
        linger(net, dice, 3 if size > 3 else None)


def isolate(net: Nodes, dice: Random) -> None:
    """One node is cut off, and may be restarted meanwhile."""
    with some(dice, net.nodes) as nodes:
        for node in nodes:
            with severed(net, dice, nodes, [other for other in net.nodes + net.spares if other is not node]):
                linger(net, dice, 4)
                if dice.random() < 0.3:
                    node.stop()
                    node.start()
                linger(net, dice, 6)


@contextlib.contextmanager
def thinned(net: Nodes, nodes: list[Node], kbit: int) -> Iterator[None]:
    def each_way(verb: str, *queue: object) -> None:
        for node in nodes:
            run("tc", "qdisc", verb, "dev", node.name, "root", *queue)
            with node.inside():
                run("tc", "qdisc", verb, "dev", "eth0", "root", *queue)

    with net.fault("thin lines", nodes, kbit=kbit):
        each_way("add", "tbf", "rate", f"{kbit}kbit", "burst", 4000, "latency", "300ms")
        yield
        each_way("delete")


def thin_line(net: Nodes, dice: Random) -> None:
    """Some nodes have to catch up over it."""
    with some(dice, net.nodes, dice.choice([1, 2, 5])) as nodes, thinned(net, nodes, dice.choice([128, 500, 2000])):
        for node in nodes[:1]:
            node.stop()
            linger(net, dice)
            node.start()
        linger(net, dice, 6)


def lose_probes(net: Nodes, dice: Random) -> None:
    table, nodes = f"udp{dice.getrandbits(32)}", dice.sample(net.hosts, dice.choice([1, 2, len(net.hosts)]))
    chain = "chain c { type filter hook input priority 0; meta l4proto udp drop; }"
    with net.fault("lost probes", nodes):
        for node in nodes:
            with node.inside():
                run("nft", f"table ip {table} {{ {chain}; }}")
        linger(net, dice)
        for node in nodes:
            with node.inside():
                run("nft", "delete", "table", "ip", table)


def back_up(node: Node) -> None:
    shutil.rmtree(node.folder / "backup", ignore_errors=True)
    node.freeze()
    run("cp", "-a", node.data, node.folder / "backup")
    node.thaw()


def lose_disk(net: Nodes, dice: Random) -> None:
    with losing_tickets(net, dice) as nodes:
        for node in nodes:
            aim(net, dice)
            with net.fault("lost disk", nodes):
                node.stop()
                node.replace_store()
                linger(net, dice, dice.choice([0.01, 2]))
                node.start(dice.choice(["--recover", "--recover", "--new"]))


def has_switched(net: Nodes, older: int = RELEASED_RULES) -> bool:
    return any(node.seen.get("rules", 0) > older for node in net.hosts)


def restore_backup(net: Nodes, dice: Random) -> None:
    with losing_tickets(net, dice) as nodes:
        for node in nodes:
            with net.fault("restored backup", nodes):
                back_up(node)
                linger(net, dice)
                aim(net, dice)
                node.stop()
                node.replace_store(node.folder / "backup")
                node.start(*dice.choice([[], ["--recover"]]))


@contextlib.contextmanager
def on_spare_disks(net: Nodes, nodes: list[Node], from_backups: bool = False) -> Iterator[None]:
    """Afterwards each runs on its old disk again, untouched and with no flag."""
    old_stores = {node: node.store for node in nodes}

    def take_out(node: Node) -> None:
        node.data.rename(node.data.with_name("aside"))
        node.replace_store(node.folder / "backup" if from_backups else None)
        node.start(*([] if from_backups else ["--recover"]))

    def put_back(node: Node) -> None:
        node.replace_store()
        node.data.with_name("aside").rename(node.data)
        run("sync", "-f", node.data)
        node.store = old_stores[node]
        node.start()

    with net.fault("returned disk", nodes):
        net.on_each(nodes, Node.stop)
        net.on_each(nodes, take_out)
        yield
        net.on_each(nodes, Node.stop)
        net.on_each(nodes, put_back)


def return_old_disk(net: Nodes, dice: Random) -> None:
    with losing_tickets(net, dice) as nodes, on_spare_disks(net, nodes):
        if nodes:
            linger(net, dice)
            aim(net, dice)


def pause_the_log(net: Nodes, dice: Random) -> None:
    """More than f seats lose their disks, around the time when they draw their tickets. The disks then return."""
    by_size = sorted(net.hosts, key=lambda node: -len(node.seen.get("seats", [])))
    time.sleep(net.next_close() - time.time() + net.shape.epoch_s + dice.uniform(-1.5, 0.2))
    with on_spare_disks(net, by_size[:5]):
        time.sleep(4 * net.shape.epoch_s)
        for node in net.nodes:
            net.record.note("paused", node.name, says=node.tool("status").stdout)


def move_folder(net: Nodes, dice: Random) -> None:
    aim(net, dice)
    with losing_tickets(net, dice) as nodes:
        for node in nodes:
            with net.fault("moved folder", nodes):
                node.stop()
                back_up(node)
                store = node.store
                node.replace_store(node.folder / "backup")
                node.store = store
                node.start("--moved")


def move_key(net: Nodes, dice: Random) -> None:
    with losing_tickets(net, dice, 2) as nodes:
        if not nodes:
            return
        taker, giver = sorted(nodes, key=lambda node: len(node.relays))
        if len(giver.relays) == 1 or len(taker.relays) >= net.shape.spare_seats():
            return
        aim(net, dice)
        with net.fault("moved key", [giver, taker], relay=giver.relays[0]["id"]):
            net.on_each(nodes, lambda node: node.stop(signal.SIGTERM))
            relay = giver.relays.pop(0)
            relay |= {"address": taker.address, "key": shutil.copy(relay["key"], taker.folder / f"{relay['id']}.key")}
            relay["key"] = str(relay["key"])
            taker.relays.append(relay)
            net.publish()
            net.on_each(nodes, Node.start)


def start_double(second: Node, firsts: list[Node], dice: Random) -> None:
    """A second machine with the same keys and settings, and no store or a copy. Others cannot dial it."""
    first = firsts[0]
    shutil.copy(first.config, second.config)
    second.relays, second.program = [dict(relay) for each in firsts for relay in each.relays], PROGRAM
    with second.inside():
        run("sysctl", "net.ipv4.ip_nonlocal_bind=1")
    if dice.random() < 0.5 or len(firsts) > 1:
        second.replace_store()
        second.start(dice.choice(["--recover", "--new"]))
    else:
        back_up(first)
        second.replace_store(first.folder / "backup")
        second.start()


def second_machine(net: Nodes, dice: Random, epochs: float | None = None) -> None:
    with losing_tickets(net, dice) as nodes:
        for first in nodes:
            with net.fault("second machine", [first, net.spares[0]]):
                start_double(net.spares[0], [first], dice)
                time.sleep(epochs * net.shape.epoch_s) if epochs else linger(net, dice)
                net.spares[0].stop()


def tempt_a_fork(net: Nodes, dice: Random) -> None:
    """The largest nodes run on both sides of a partition. If their doubles voted, each side would have a quorum."""
    by_size = sorted(net.nodes, key=lambda node: -len(node.seen.get("seats", [])))
    doubled, rest = by_size[: len(net.spares)], by_size[len(net.spares) :]
    with (
        net.fault("second machine", doubled + net.spares),
        severed(net, dice, doubled + rest[::2], net.spares + rest[1::2]),
    ):
        for second, first in zip(net.spares, doubled, strict=True):
            start_double(second, [first], dice)
        time.sleep(12 * net.shape.epoch_s)
        net.on_each(net.spares, Node.stop)


def change_roster(net: Nodes, dice: Random) -> None:
    """A join, or a departure by being unlisted."""
    with some(dice, net.hosts) as nodes:
        for node in nodes:
            with net.fault("roster", nodes):
                if len(node.relays) < net.shape.spare_seats():
                    name = f"{dice.choice('az')}{dice.getrandbits(24)}"
                    run(PROGRAM, "keygen", node.folder / f"{name}.key")
                    place = {"country": "DE", "lat": 50.1, "lon": 8.7}
                    node.relays.append(node.relays[0] | place | {"id": name, "key": str(node.folder / f"{name}.key")})
                    net.listed[name] = node.relays[-1]
                    net.publish()
                    node.stop(signal.SIGTERM)
                    node.start()
                else:
                    relay = net.listed.pop(dice.choice(node.relays)["id"])
                    net.publish()
                    linger(net, dice)
                    net.listed[relay["id"]] = relay
                    net.publish()


def spoil_directory(net: Nodes, dice: Random) -> None:
    """The server need not be trusted. Each of these copies would unlist relays if it were taken."""
    with net.directory_fault:
        good, forged = net.editions[-1], net.folder / f"forged-{dice.getrandbits(32)}"
        run(PROGRAM, "keygen", forged.with_suffix(".key"))
        lines = good.splitlines(keepends=True)
        copies = {
            "empty": b"",
            "cut short": b"".join(lines[: len(lines) // 2]),
            "unsigned": b"".join(lines[1:9]),
            "edited": good.replace(b"10.0.1.1", b"10.0.1.9"),
            "old": net.editions[0],
            "forged": net.edition_of(net.unhosted, forged.with_suffix(".key"), forged),
        }
        how = dice.choice(sorted(copies))
        with net.fault("bad directory", [], how=how):
            net.false_edition = copies[how]
            linger(net, dice, 6)
            net.false_edition = None


def upgrade(net: Nodes, dice: Random, node: Node) -> None:
    with net.directory_fault, node.busy, net.fault("upgrade", [node]):
        node.stop(dice.choice([signal.SIGTERM, signal.SIGKILL]))
        node.program = PROGRAM
        node.start()
